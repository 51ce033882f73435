# The shape of a pair

**One direction per connection.** A known failure of paid swarms is a busy node whose payments queue behind its data. Priority queues do not
fully solve it, because bytes already in a socket or a data channel cannot be overtaken. Here a connection has one downloader and one
uploader, so tokens travel the other way and share it only with requests. Two viewers that serve each other need two connections, which is
rare when pairs follow position. I did not build the bidirectional version.

**A byte stream, not messages.** The transport interface is `io.ReadWriteCloser`. The receiver reads a piece straight into the chunk's
buffer, and the sender writes each piece's header over bytes that it has already sent, so the peer itself copies a chunk only into and out
of the store. `tlstcp` joins the TLS records of one write into one system call.

**Where the CPU goes.** A profile of 420 simulated viewers for 60 s (233 s of CPU, loaded host): SHA-256 20%, system calls 20%, the Go
scheduler 12%, AES-GCM 11%, copies 6%, cache index look-ups 5%. The look-ups hashed a struct key with padding, so the key is now a
`uint64`; I did not time that change by itself. The rest is close to what hashing and TLS cost, and the total is a quarter of the 2% of
a core that a peer may use, so I stopped there.

**Ending a pair takes three messages.** `Goodbye`, `Goodbye`, `Settled`. If the downloader simply closed after its last token, a reset or a
data channel's close could discard that token. With the uploader closing, an orderly end leaves no chunk unpaid.

**What is a ban.** Only proof of misbehaviour: a hash mismatch, a bad signature or token, a malformed message. A repeated commitment was on
that list at first. It is not proof: when a connection fails, an honest payer releases an unused commitment through the gateway, and
that can overtake the same commitment on the connection.

**A hostile payee and escrow.** Every offer opens a chain, which only the payee can close early. With a fixed 20 s pause after a useless
pair, one account could draw 180 offers an hour from a viewer. The pause now doubles, which gives 8.

**A false gain.** The demo once showed `corrupt_chunk` earning 2,610 micro-credits. No peer had paid for a bad chunk: the simulated
`nonpayer`, which pays until its window grows, did not hash what it paid for. It does now.
