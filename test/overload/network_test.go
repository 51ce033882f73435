//go:build linux

package overload

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// The addresses are reserved for documentation and benchmarks, and exist only in the namespaces.
const (
	serviceHost   = "192.0.2.1"
	publicPort    = 443
	sourceCount   = 8192
	packetSize    = 1514
	unlimitedRate = 1_000_000
)

var networkCount atomic.Int32

// network is three namespaces. All packets of the public port, in both directions, pass one
// queue in the router. A limit on a sender's own device would instead tell its TCP of each drop.
type network struct {
	t                        *testing.T
	service, viewers, router string
}

func createNetwork(t *testing.T) *network {
	prefix := fmt.Sprintf("chunkpay-%d-%d-", os.Getpid(), networkCount.Add(1))
	n := &network{t, prefix + "service", prefix + "viewers", prefix + "router"}
	for _, namespace := range []string{n.router, n.service, n.viewers} {
		n.runCommand("ip netns add %s", namespace)
		t.Cleanup(func() { n.runCommand("ip netns delete %s", namespace) })
		n.runCommand("ip -n %s link set lo up mtu 1500", namespace)
	}
	n.runCommand("ip netns exec %s sysctl net.ipv4.ip_forward=1", n.router)
	n.addQueue(n.router)
	n.attachNamespace(n.service, "to-service", "192.0.2")
	n.attachNamespace(n.viewers, "to-viewers", "198.51.100")
	testutil.RequireNoError(t, exec.Command("ip", "netns", "exec", n.viewers, "sysctl", "net.ipv4.ip_local_port_range=1024 65535").Run())
	// Connections get many source addresses, as real viewers have. bench dials loopback,
	// where it varies its source too: with one source, the search for a free port takes most of its CPU.
	n.runCommand("ip netns exec %s sysctl net.ipv4.conf.all.route_localnet=1", n.viewers)
	sources := make([]string, sourceCount)
	for index := range sources {
		sources[index] = fmt.Sprintf("%d : 198.18.%d.%d", index, index/256, index%256)
	}
	n.runCommand("ip -n %s route add 198.18.0.0/16 via 198.51.100.1", n.router)
	n.runCommand("ip netns exec %s nft add table ip nat ; add chain ip nat service { type nat hook output priority 0 ; } ; "+
		"add rule ip nat service tcp dport %d dnat to %s ; add chain ip nat sources { type nat hook postrouting priority 100 ; } ; "+
		"add rule ip nat sources tcp dport %[2]d snat to numgen inc mod %[4]d map { %s }", n.viewers, publicPort, serviceHost, sourceCount, strings.Join(sources, ", "))
	n.runCommand("ip netns exec %s sysctl net.netfilter.nf_conntrack_tcp_be_liberal=1", n.viewers)
	n.runCommand("ip netns exec %s nft add table ip nat ; add counter ip nat accepted ; add chain ip nat handshakes { type filter hook forward priority 0 ; } ; "+
		"add rule ip nat handshakes tcp sport %d tcp flags syn counter name accepted", n.router, publicPort)
	return n
}

func (n *network) runCommand(format string, arguments ...any) []byte {
	n.t.Helper()
	words := strings.Fields(fmt.Sprintf(format, arguments...))
	output, err := exec.Command(words[0], words[1:]...).CombinedOutput()
	if err != nil {
		n.t.Fatalf("%v: %v\n%s", words, err, output)
	}
	return output
}

func (n *network) attachNamespace(namespace, device, subnet string) {
	n.runCommand("ip link add uplink netns %s gso_max_segs 1 type veth peer name %s netns %s", namespace, device, n.router)
	n.runCommand("ip -n %s address add %s.1/24 dev uplink", namespace, subnet)
	n.runCommand("ip -n %s address add %s.254/24 dev %s", n.router, subnet, device)
	n.runCommand("ip -n %s link set uplink up", namespace)
	n.runCommand("ip -n %s link set %s up", n.router, device)
	n.runCommand("ip -n %s route add default via %s.254", namespace, subnet)
	n.redirectToQueue(n.router, device, fmt.Sprint("sport ", publicPort), fmt.Sprint("dport ", publicPort))
}

func (n *network) addQueue(namespace string) {
	n.runCommand("ip -n %s link add queue up type ifb", namespace)
	n.runCommand("tc -n %s qdisc add dev queue root handle 1: tbf rate 10gbit burst 10m latency 1s", namespace)
}

func (n *network) redirectToQueue(namespace, device string, portMatches ...string) {
	n.runCommand("tc -n %s qdisc add dev %s clsact", namespace, device)
	for _, match := range portMatches {
		n.runCommand("tc -n %s filter add dev %s egress protocol ip u32 match ip %s 0xffff action mirred egress redirect dev queue", namespace, device, match)
	}
}

// setPacketBudget lets packetRate packets a second through, of any size, behind a queue of queueTime.
func (n *network) setPacketBudget(packetRate int, queueTime time.Duration) {
	n.runCommand("tc -n %s qdisc change dev queue root handle 1: tbf rate %dbps mpu %d burst %d latency 1s",
		n.router, packetRate*packetSize, packetSize, max(packetRate/50, 2)*packetSize)
	n.runCommand("tc -n %s qdisc replace dev queue parent 1: handle 2: pfifo limit %d", n.router, int(float64(packetRate)*queueTime.Seconds()))
}

// queueCounts holds the totals of a queue since its creation. Packets and Bytes have passed it.
// Qlen is the number of packets that wait in it.
type queueCounts struct{ Packets, Bytes, Drops, Qlen int }

func (n *network) readQueueCounts(namespace string) queueCounts {
	var counts []queueCounts
	testutil.RequireNoError(n.t, json.Unmarshal(n.runCommand("tc -n %s -s -j qdisc show dev queue root", namespace), &counts))
	return counts[0]
}
