package wire

const (
	// HelloDividesWindow is the flag with which a gateway asks for each PacketWindowDivisor.
	HelloDividesWindow = 1 << 1
	// PacketWindowDivisor holds a result of pacing.FindWindowDivisor in 1 byte. A broker sends it
	// after the hello, and after every change.
	PacketWindowDivisor PacketKind = 32
)
