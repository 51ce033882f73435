// Package kubernetes_test runs the Helm chart against a real API server and real
// controllers on loopback. No pod runs, so the tests set the pods' readiness themselves.
package kubernetes_test

import (
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
)

const (
	waitTimeout      = 2 * time.Minute
	kubeconfigFormat = `{"apiVersion": "v1", "kind": "Config", "current-context": "test",
"clusters": [{"name": "test", "cluster": {"server": "https://%s", "certificate-authority": "apiserver.crt"}}],
"users": [{"name": "test", "user": {"token": %q}}], "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}`
)

type controlPlane struct {
	*testing.T
	directory string
}

func startControlPlane(t *testing.T) controlPlane {
	for _, program := range []string{"helm", "kubectl", "etcd", "kube-apiserver", "kube-controller-manager"} {
		publishtest.RequireProgram(t, program)
	}
	c, ports, token := controlPlane{t, t.TempDir()}, new(cluster.Cluster), rand.Text()
	addresses := testutil.Must(ports.ReserveAddresses(3))
	t.Cleanup(func() { testutil.RequireNoError(t, ports.Stop()) })
	files := keystore.Files(c.directory)
	testutil.RequireNoError(t, files.WritePrivateKey("accounts", testutil.Must(rsa.GenerateKey(rand.Reader, 2048))))
	testutil.RequireNoError(t, files.CreateFile("tokens.csv", []byte(token+",test,test,system:masters\n")))
	testutil.RequireNoError(t, files.CreateFile("kubeconfig", fmt.Appendf(nil, kubeconfigFormat, addresses[2], token)))

	etcdURL := "http://" + addresses[0]
	_, port, _ := net.SplitHostPort(addresses[2])
	c.startProcess("etcd", "--listen-client-urls="+etcdURL, "--advertise-client-urls="+etcdURL, "--listen-peer-urls=http://"+addresses[1], "--unsafe-no-fsync")
	c.startProcess("kube-apiserver", "--etcd-servers="+etcdURL, "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--secure-port="+port,
		"--endpoint-reconciler-type=none", "--cert-dir=.", "--token-auth-file=tokens.csv", "--disable-admission-plugins=ServiceAccount",
		"--service-account-issuer=test", "--service-account-key-file=accounts.key", "--service-account-signing-key-file=accounts.key")
	c.waitForOutput("ok", "kubectl", "get", "--raw", "/readyz")
	c.startProcess("kube-controller-manager", "--kubeconfig=kubeconfig", "--controllers=statefulset,disruption", "--leader-elect=false", "--secure-port=0")
	return c
}

func (c controlPlane) buildCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.Context(), program, arguments...)
	// No variable of the caller may select another cluster.
	command.Dir, command.Env = c.directory, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + c.directory, "KUBECONFIG=" + filepath.Join(c.directory, "kubeconfig")}
	return command
}

// startProcess runs program until the test ends, and returns a function that reads the end of its output.
func (c controlPlane) startProcess(program string, arguments ...string) (readOutput func() string) {
	command, log := c.buildCommand(program, arguments...), testutil.Must(os.CreateTemp(c.directory, "log"))
	command.Stdout, command.Stderr = log, log
	testutil.RequireNoError(c, command.Start())
	readOutput = func() string { return cluster.ReadLogTail(log.Name()) }
	c.Cleanup(func() {
		_ = command.Wait() // The end of the test has killed it.
		if log.Close(); c.Failed() {
			c.Logf("%s:\n%.2000s", program, readOutput())
		}
	})
	return readOutput
}

func (c controlPlane) runCommand(program string, arguments ...string) string {
	c.Helper()
	command := c.buildCommand(program, arguments...)
	command.Stderr = c.Output()
	output, err := command.Output()
	if err != nil {
		c.Fatalf("%v: %v", command, err)
	}
	return string(output)
}

func (c controlPlane) waitForOutput(expected, program string, arguments ...string) {
	c.Helper()
	testutil.WaitUntil(c, waitTimeout, fmt.Sprintf("%s %v prints %q", program, arguments, expected), func() bool {
		output, _ := c.buildCommand(program, arguments...).Output() // A failure prints nothing.
		return string(output) == expected
	})
}

func (c controlPlane) readField(object, path string) string {
	c.Helper()
	return c.runCommand("kubectl", "get", object, "--output", "jsonpath={"+path+"}")
}

func (c controlPlane) waitForField(object, path, expected string) {
	c.Helper()
	c.waitForOutput(expected, "kubectl", "get", object, "--output", "jsonpath={"+path+"}")
}
