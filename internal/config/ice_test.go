package config_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
)

func TestICESettings(t *testing.T) {
	cluster := authoritytest.CreateCluster(t)
	path := cluster.ResolvePath(config.FileName)
	original := string(testutil.Must(os.ReadFile(path)))
	if strings.Contains(original, "stun") || strings.Contains(original, "ice_servers") {
		t.Fatalf("a cluster without ICE servers has a table that release 0.5.0 refuses:\n%s", original)
	}
	const ports, server = "\nports = [7400, 7401]\n", "[[ice_servers]]\n"
	for _, testCase := range []struct{ name, tables, expected string }{
		{"no table", "", "servers [], binds []"},
		{"name", "[stun]\nhost = 'a.test'" + ports, "servers [{[stun:a.test:7400 stun:a.test:7401]  }], binds [:7400 :7401]"},
		{"IPv6", "[stun]\nhost = '2001:db8::1'\nlisten_host = '::'" + ports, "[stun:[2001:db8::1]:7400 stun:[2001:db8::1]:7401]  }], binds [[::]:7400 [::]:7401]"},
		{"loopback", "[stun]\nhost = '127.0.0.1'" + ports, "servers [], binds [127.0.0.1:7400 127.0.0.1:7401]"},
		{"coturn", server + "urls = ['stun:a.test', 'turn:a.test?transport=tcp']\nusername = 'u'\ncredential = 'c'", "{[stun:a.test turn:a.test?transport=tcp] u c}"},
		{"host with a port", "[stun]\nhost = 'a.test:7400'" + ports, `stun.host is "a.test:7400"`},
		{"no host", "[stun]" + ports, `stun.host is ""`},
		{"one port", "[stun]\nhost = 'a.test'\nports = [7400]", "stun.ports is [7400]"},
		{"no scheme", server + "urls = ['a.test:3478']", `"a.test:3478" is not of the form`},
		{"slashes", server + "urls = ['stun://a.test:3478']", `"stun://a.test:3478" is not of the form`},
		{"TURN without a credential", server + "urls = ['turn:a.test']", "needs a username and a credential"},
		{"too many servers", strings.Repeat(server+"urls = ['stun:a.test']\n", 5), "name 5 servers, expected at most 4"},
	} {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(original+testCase.tables), 0o600))
		loaded, err := config.Load(cluster.Directory)
		result := fmt.Sprint(err)
		if err == nil {
			result = fmt.Sprintf("servers %v, binds %v", loaded.ListICEServers(), loaded.STUN.ListListenAddresses())
		}
		if !strings.Contains(result, testCase.expected) {
			t.Errorf("%s: the result is %q, expected it to contain %q", testCase.name, result, testCase.expected)
		}
	}
}
