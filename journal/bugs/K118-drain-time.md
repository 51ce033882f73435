# K118: a gateway's drain took more than 20 s

A tester, which is a model, found it on 0.4.0. With one slow upload and one viewer that awaited a reply, the process stopped after 25.6 s, because the drain of HTTP requests took up to 5 s before the viewers' 20 s began.

Both now share one deadline. `TestDrainEndsAtItsDeadline` covers it, and the tester's script passes on the real programs.
