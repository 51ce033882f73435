package admission

import (
	"encoding/binary"
	"errors"
	"math"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// The first two offsets are those of linux/filter.h. The program reaches the TCP header only through the IP header.
const (
	networkHeaderOffset  = 1<<32 - 0x100000
	randomNumberOffset   = 1<<32 - 0x1000 + 56
	ipv6NextHeaderOffset = 6
	ipv6HeaderSize       = 40
	tcpFlagsOffset       = 13
	synFlag, ackFlag     = 0x02, 0x10
)

// The opcodes of classic BPF that the filter uses.
const (
	loadConstant    = unix.BPF_LD | unix.BPF_IMM
	loadByte        = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS
	loadIndexedByte = unix.BPF_LD | unix.BPF_B | unix.BPF_IND
	loadWord        = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
	storeIndex      = unix.BPF_MISC | unix.BPF_TAX
	applyMask       = unix.BPF_ALU | unix.BPF_AND | unix.BPF_K
	shiftLeft       = unix.BPF_ALU | unix.BPF_LSH | unix.BPF_K
	jumpAlways      = unix.BPF_JMP | unix.BPF_JA
	jumpIfEqual     = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	jumpIfAtLeast   = unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K
)

var (
	acceptPacket = unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: listenerIndex}
	dropPacket   = unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: sinkIndex}
)

// acceptOtherPackets continues only for a SYN. The last packet of a handshake with a SYN cookie is
// also looked up among the listeners. A packet with IPv6 extension headers is always accepted.
var acceptOtherPackets = []unix.SockFilter{
	{Code: loadByte, K: networkHeaderOffset}, {Code: jumpIfAtLeast, K: 0x60, Jt: 3},
	// IPv4 states the size of its header in words.
	{Code: applyMask, K: 0x0f}, {Code: shiftLeft, K: 2}, {Code: jumpAlways, K: 4},
	// IPv6 has a header of fixed size.
	{Code: loadByte, K: networkHeaderOffset + ipv6NextHeaderOffset}, {Code: jumpIfEqual, K: unix.IPPROTO_TCP, Jt: 1}, acceptPacket,
	{Code: loadConstant, K: ipv6HeaderSize},
	// The TCP header follows.
	{Code: storeIndex}, {Code: loadIndexedByte, K: networkHeaderOffset + tcpFlagsOffset},
	{Code: applyMask, K: synFlag | ackFlag}, {Code: jumpIfEqual, K: synFlag, Jt: 1}, acceptPacket,
}

// FilterSYNs makes the kernel pass a random share of the SYNs for listener, and all from the
// sources in exempt, which send the health checks. A share below 1 needs a sink from OpenSink.
func FilterSYNs(listener syscall.Conn, share float64, exempt []netip.Prefix) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) {
		if HasSink(int(fd)) {
			err = attachSYNFilter(int(fd), share, exempt)
		} else if share < 1 {
			err = errors.New("the listener has no sink for dropped SYNs")
		}
	})
	return errors.Join(err, controlErr)
}

// attachSYNFilter has no effect after DrainAcceptQueue, or while the listener is shut down.
func attachSYNFilter(listenerFD int, share float64, exempt []netip.Prefix) error {
	program := buildSYNFilter(share, exempt)
	err := unix.SetsockoptSockFprog(listenerFD, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
		&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	if err != nil && (isFilterLocked(listenerFD) || !IsListening(listenerFD)) {
		return nil
	}
	return os.NewSyscallError("setsockopt SO_ATTACH_REUSEPORT_CBPF", err)
}

func buildSYNFilter(share float64, exempt []netip.Prefix) []unix.SockFilter {
	if share >= 1 {
		return []unix.SockFilter{acceptPacket}
	}
	program := slices.Clone(acceptOtherPackets)
	for _, prefix := range exempt {
		program = append(program, buildSourceTest(prefix)...)
	}
	return append(program,
		unix.SockFilter{Code: loadWord, K: randomNumberOffset}, unix.SockFilter{Code: jumpIfAtLeast, K: uint32(share * math.MaxUint32), Jt: 1},
		acceptPacket, dropPacket)
}

// buildSourceTest returns instructions that accept a packet from prefix, and otherwise continue.
func buildSourceTest(prefix netip.Prefix) []unix.SockFilter {
	version, sourceOffset := uint32(0x40), uint32(12)
	if prefix.Addr().Is6() {
		version, sourceOffset = 0x60, 8
	}
	program := []unix.SockFilter{{Code: loadByte, K: networkHeaderOffset}, {Code: applyMask, K: 0xf0}, {Code: jumpIfEqual, K: version}}
	address, mask := prefix.Masked().Addr().AsSlice(), net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())
	for offset := 0; 8*offset < prefix.Bits(); offset += 4 {
		program = append(program,
			unix.SockFilter{Code: loadWord, K: networkHeaderOffset + sourceOffset + uint32(offset)},
			unix.SockFilter{Code: applyMask, K: binary.BigEndian.Uint32(mask[offset:])},
			unix.SockFilter{Code: jumpIfEqual, K: binary.BigEndian.Uint32(address[offset:])})
	}
	for index := range program {
		if program[index].Code == jumpIfEqual {
			program[index].Jf = uint8(len(program) - index)
		}
	}
	return append(program, acceptPacket)
}
