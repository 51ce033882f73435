package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
)

// Ports are reserved in blocks below the ephemeral range, so that neither an
// outgoing connection nor another launcher takes the port of a stopped node.
// That range starts at 16384 on some hosts, and browsers refuse port 10080.
const (
	firstPort      = 10240
	portBlockSize  = 32
	portBlockCount = 192
)

// ReserveAddresses returns count loopback addresses that stay free until Stop.
func (c *Cluster) ReserveAddresses(count int) ([]string, error) {
	var addresses []string
	for _, block := range rand.Perm(portBlockCount) {
		// An error means that the lock file belongs to another user.
		if locked, _ := c.tryLock(filepath.Join(os.TempDir(), fmt.Sprintf("chunkpay-ports-%d.lock", block))); !locked {
			continue
		}
		for offset := range portBlockSize {
			address := fmt.Sprintf("127.0.0.1:%d", firstPort+block*portBlockSize+offset)
			listener, err := net.Listen("tcp", address)
			if err != nil {
				continue
			}
			listener.Close()
			if addresses = append(addresses, address); len(addresses) == count {
				return addresses, nil
			}
		}
	}
	return nil, fmt.Errorf("found %d free ports from %d to %d, expected %d",
		len(addresses), firstPort, firstPort+portBlockCount*portBlockSize-1, count)
}
