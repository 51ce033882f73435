# A crowd with nobody ahead of it

**Problem.** The finale's joiners start a title that already has viewers ahead of them, so the deadline split is enough. A premiere has
none. A viewer gets a chunk from the origin 3 s before it plays, and a neighbour needs about 0.5 s more lead than that to buy it. So
everyone near the front of the crowd fetches everything from the origin. `experiments/swarm/premiere.json` (100 viewers within 2 s)
showed it: 67% peer share, with the front third at 0%.

**Tried.** One run each of `chunkpay sim experiments/swarm/premiere.json`, on a loaded 32-core host.

| Version | Peer share |
| --- | --- |
| deadline split only | 66.7% |
| elected seeder only | 72.1% |
| relay priority only | 68.1% |
| both | 93.5%, 93.7% |

**Wrong guess.** I expected the election alone to do it, as one origin fetch per neighbourhood. The seeder did run 13 s ahead with its link
full, but everyone else stayed at a 3 s buffer. Its link served 18 downloaders earliest deadline first, so it sent each of them the same
nearly urgent chunks, which arrived too late to be passed on. Capacity was spent on leaves, and the tree never got a second level.

**Fix.** A request carries the downloader's upload capacity while its buffer is low and it has downloaders of its own, and higher values go
first. The seeder then feeds two or three fast relays, whose buffers fill, at which point they stop claiming priority. Priority alone does
little, since without a seeder nobody has a lead to pass on.

**Election rule.** Electing by a hash of peer and chunk needs the neighbours to be connected to each other already, but the tracker pairs a
viewer only with those ahead of it. So the election uses the tracker's reply, which also lists the nearest viewers that hold nothing
useful: the first by position and account among those that can upload the stream becomes the seeder. It needs no message. Two seeders cost
one extra origin stream, and none is corrected at the next search.

**Cost.** The priority is self-declared. A liar moves ahead in one queue and pays the same price. On `sparse-thin.json`, where every buffer
is low, the share did not move (97.6% of the bound before, 98.1% after).
