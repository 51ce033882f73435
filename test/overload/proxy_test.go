//go:build linux

package overload

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// proxyName is the program in front of the gateways.
type proxyName string

const noProxy, haproxy, nginx proxyName = "", "haproxy", "nginx"

// Each viewer takes two of a proxy's open files, so four processes share the port.
const (
	proxyProcessCount = 4
	// haproxyDefaults holds the timeouts of Debian's haproxy.cfg.
	haproxyDefaults = "global\n nbthread 2\ndefaults\n timeout connect 5000\n timeout client 50000\n timeout server 50000\n"
	nginxDefaults   = "daemon off; pid nginx.pid; worker_processes 4; worker_rlimit_nofile 19000; events { worker_connections 18000; } http { access_log off;\n"
)

// startProxy runs f.proxy, if there is one, with its file from the directory deploy.
func (f *fixture) startProxy() {
	if f.proxy == noProxy {
		return
	}
	if f.proxy == nginx {
		f.startProcess(f.service, "proxy", "nginx -e stderr -p "+f.directory+" -c "+f.writeProxyFile(nginxDefaults, "nginx.conf", "}"))
		return
	}
	path := f.writeProxyFile(haproxyDefaults, "haproxy.cfg", "")
	for range proxyProcessCount {
		f.startProcess(f.service, "proxy", "haproxy -f "+path)
	}
}

func (f *fixture) writeProxyFile(prefix, name, suffix string) (path string) {
	path = filepath.Join(f.directory, name)
	recipe := strings.NewReplacer("edge1:443", "127.0.0.1:7210", "edge2:443", "127.0.0.1:7220", "/etc/ssl/chunkpay", filepath.Join(f.getClusterDirectory(), "keys")).
		Replace(string(testutil.Must(os.ReadFile(filepath.Join("../../deploy", name)))))
	// The comments of a recipe prescribe its sysctls.
	for _, setting := range regexp.MustCompile(`net\.ipv4\.\w+=\d+`).FindAllString(recipe, -1) {
		f.runCommand("ip netns exec %s sysctl --ignore %s", f.service, setting)
	}
	testutil.RequireNoError(f.t, os.WriteFile(path, []byte(prefix+recipe+suffix), 0o600))
	return path
}
