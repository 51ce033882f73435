# Admitting connections at a rate

## The problem

A gateway admitted a share of SYNs, and multiplied that share by a factor each second. That had three faults.

- A share says nothing of the rate. Clients that were refused together return together, so the same share then admits several times as many.
- A queue takes some seconds to drain, and each of them cut the share again. With queues of 60 ms, admission fell to 3%, and it grew by only a quarter with each sample.
- A client whose SYN is dropped backs off for up to 102 s (K172), so the host stayed idle while viewers waited.

## The design

Every viewer's connection passes a token bucket, which only the connections of a proxy did before. The controller sets its rate. The first fall of an episode records three quarters of the admitted rate as the
capacity. The rate returns to that by half as much again with each clear sample, and rises by 15% beyond it. The limit outlasts a pause of 30 s, so the next wave meets it.

The SYN filter remains, because a waiting connection has already spent about a quarter of its packets. It passes up to twice the rate, until 20 s of connections wait.

| Option | Result |
| --- | --- |
| A bucket in the kernel | Not built. A classic BPF program has no state, and an eBPF map needs a capability that the unit does not grant |
| Opening and closing the filter as the bucket fills | Not built. It needs a system call many times a second from each accepting process, and still makes clients back off |
| **A bucket behind the TCP handshake** | Built |

## Measurements

`zone` at a budget of 0.75, with seeds 1 to 3, and a client that waited 30 s before it left a silent gateway ([the method](spreading-bursts.md)):

| Admission | Passes | First commitment, p99 |
| --- | --- | --- |
| By share, with a threshold of 100 ms | 0 of 3 | 46, 45 and 74 s |
| By rate, falling by 40% at once | 0 of 3 | 59, 8.9 and 28 s |
| **By rate, ignoring one queued second and then falling by 20%** | 2 of 3 | 56, 0.63 and 0.82 s |

So the bucket by itself gained little there, and the gentler fall gained more. A share with that fall was not run.

**The bucket does not speed up the return of an audience after every gateway is killed.** Behind a queue of 0.1 s, 99% were connected after 360 and 370 s at commit befa8660, each with a steady rise.
Release 0.5.0 had 330 to 380 s in four runs and over 390 s in two, on another day and without the spread reconnections. The runs did not alternate. The count rises by about 45 a second at first and by 10 at the end, so the clients' back-off
or the budget, and not admission, probably sets that time.

A first attempt at this comparison gave 52 to 62% after 390 s, with the share and with the bucket alike. It does not count: six runs shared three cores, and the generator of the one that was examined lagged by 51 s.
A starved generator answers pings late, so the gateway throttles. Each run needs about one and a half cores.
