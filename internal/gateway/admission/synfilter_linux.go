package admission

import (
	"encoding/binary"
	"errors"
	"math"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// The offsets are those of linux/filter.h. Offset 0 is the TCP header.
const (
	networkHeaderOffset = 1<<32 - 0x100000
	randomNumberOffset  = 1<<32 - 0x1000 + 56
	tcpFlagsOffset      = 13
	synFlag, ackFlag    = 0x02, 0x10
)

// The opcodes of classic BPF that the filter uses.
const (
	loadByte      = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS
	loadWord      = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
	applyMask     = unix.BPF_ALU | unix.BPF_AND | unix.BPF_K
	jumpIfEqual   = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	jumpIfAtLeast = unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K
)

var (
	acceptPacket = unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32}
	dropPacket   = unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
)

// FilterSYNs makes the kernel pass a random share of the SYNs for listener, and all from the
// sources in exempt, which send the health checks. A share of 1 removes the filter.
func FilterSYNs(listener syscall.Conn, share float64, exempt []netip.Prefix) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) {
		if share < 1 {
			program := buildSYNFilter(share, exempt)
			err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
		} else if err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0); errors.Is(err, unix.ENOENT) {
			err = nil
		}
	})
	if errors.Is(err, unix.EPERM) && isFilterLocked(raw) {
		return nil
	}
	return errors.Join(err, controlErr)
}

// buildSYNFilter tests the flags first, since accepted sockets inherit the filter.
func buildSYNFilter(share float64, exempt []netip.Prefix) []unix.SockFilter {
	program := []unix.SockFilter{
		{Code: loadByte, K: tcpFlagsOffset}, {Code: applyMask, K: synFlag | ackFlag}, {Code: jumpIfEqual, K: synFlag, Jt: 1}, acceptPacket,
	}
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
