//go:build linux

package fleet_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
)

// namespaceVariable is set for a test that runs in its own network namespace.
const namespaceVariable = "CHUNKPAY_TEST_NAMESPACE"

func TestBenchNamesALackOfEphemeralPorts(t *testing.T) {
	t.Parallel()
	ipProgram := publishtest.RequireProgram(t, "ip")
	if os.Getenv(namespaceVariable) == "" {
		command := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$", "-executable", findExecutable(t))
		command.Env, command.SysProcAttr = append(os.Environ(), namespaceVariable+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		if output, err := command.CombinedOutput(); os.IsPermission(err) {
			t.Skipf("a network namespace cannot be created: %v", err)
		} else if err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	testutil.RequireNoError(t, exec.Command(ipProgram, "link", "set", "lo", "up").Run())
	testutil.RequireNoError(t, os.WriteFile("/proc/sys/net/ipv4/ip_local_port_range", []byte("60000 60099"), 0))
	// On IPv4's loopback, viewers have many source addresses.
	p := startPoolWith(t, cluster.Options{Configure: func(settings *config.Cluster) {
		settings.GatewayPool.Address = strings.Replace(settings.GatewayPool.Address, "127.0.0.1", "[::1]", 1)
	}})
	p.startHost(p.Config.GatewayPool.Address, 1)
	output, err := p.runCommand("bench", "churn", "--dir", p.Config.Directory, "--scale", "0.001")
	if err == nil || !strings.Contains(output, "no ephemeral port left for "+p.Config.GatewayPool.Address) {
		t.Errorf("bench with 100 ports returned %v, expected an error that names them:\n%s", err, output)
	}
}
