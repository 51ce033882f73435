package harness

import (
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/config"
)

func TestParseServiceCommand(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"chunkpay broker --dir d --id 2":                    "broker-2 d",
		"bin/chunkpay gateway --id=17 --log x --dir=/d":     "gateway-17 /d",
		"chunkpay gateway --dir d --processes 4 --worker 0": "gateway-0 d",
		"chunkpay gateway pool host:443 --dir d":            "",
		"chunkpay broker add --dir d":                       "",
		"chunkpay bench finale.json --dir d --id 1":         "",
		"nohup chunkpay gateway --dir d --id 1":             "",
		"chunkpay gateway --dir d --id larger-than-zero":    "",
		"chunkpay": "",
	} {
		var actual string
		if identity, directory, isService := parseServiceCommand(strings.Fields(commandLine)); isService {
			actual = identity.String() + " " + directory
		}
		if actual != expected {
			t.Errorf("parseServiceCommand(%q) = %q, expected %q", commandLine, actual, expected)
		}
	}
}

func TestProcessesOfOnePoolHostAreOneNode(t *testing.T) {
	run := describeService(config.NewCluster(), map[int]config.Identity{10: config.PoolIdentity, 11: config.PoolIdentity})
	if len(run.ServiceNodes) != 1 || !strings.HasPrefix(run.ServiceNodes[0], "gateway-0@") {
		t.Errorf("service nodes are %q, expected one gateway-0 with its host name", run.ServiceNodes)
	}
}
