# K86: membership changes decide on a stale list, or have an effect although refused

**Found by** testers (models).

1. Through a new broker that no connection had reached, `broker remove` deleted the address of an undrained member and reported success. Shards stopped.
2. `PUT /v1/brokers/ID` answered 409, but had stored the new address.
3. Through a cut-off broker, `broker drain` answered `not_found` for a member.
4. A broker that was removed and added again at another address was never dialled there.

**Cause.** A broker learns the members only from connections to it, and decided on that list. The address was stored before the members were validated. A process preferred the address in its own file for good.

**Fix.**

- A broker takes the members from the leader of shard 0, which it finds by asking every broker that has an address in the settings. That list also serves the status, so `erase` and `rotate-key` skip no member,
  and a member without an address is shown. A change reads the settings linearizably first, and is `unavailable` if no leader answers.
- The new list is validated before the address is stored. Any failure after the first of the two effects is `unknown`.
- The commands that act on a status use the best view of all brokers, unless the first reaches every shard. An override is refused if any broker sees a leader, which a cut-off one could not know.
  `gateway remove` is not final through a broker that reaches no leader.
- After a failed dial, a process tries the broker's other address: the replicated one, or that in its file. Preferring the replicated one would end moving brokers while no shard serves.

**A failed attempt.** The first test blocked the links towards the stale broker with the partition proxy, which also holds back the replies to its own calls. It now gives the others a wrong address for it.

**Tests.** `TestBrokerWithAnOldMemberListAnswersAsTheLeaderDoes`, `TestRefusedBrokerChangeHasNoEffect`, `TestCommandsDoNotTrustAnIsolatedBroker` and `TestDialFindsTheBrokerAtEitherAddress`.
`stale-broker-removes-member.sh`, `refused-broker-change-stores-address.sh`, and `drain-not-found-after-add.sh` exit with 0. So did `readd-new-address.sh` until
[K132](K132-removed-host-answers-for-its-id.md), which refuses its `broker add`.
