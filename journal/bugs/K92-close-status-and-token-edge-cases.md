# K92: a lost close status, a huge `nbf`, and keys that share an ID

A tester, which is a model, found all three on 0.4.0.

| How it showed | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| A frame of 60,000 bytes ended with a reset in place of status 1009 | The close frame waited for the FIN, and `close` with unread input sends a reset instead | The gateway shuts the socket down and discards its input first, at the cost of two system calls for each close | `TestCloseStatusArrivesDespiteUnreadInput` |
| A token with an `nbf` of 1e300 was accepted | The JWT library converts the number to an integer, which overflows | The verifier also compares the number itself | `TestVerifyToken` |
| Of two keys with one `kid`, only one verified | The key storage finds one key for each ID | Every key with the token's ID is tried | `TestKeysMayShareAnID` |

The tester's script for the first passes on the real programs.
