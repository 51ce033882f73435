package harness

import (
	"strings"
	"testing"
)

func TestParseServiceCommand(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"chunkpay broker --dir d --id 2":                 "broker-2 d",
		"bin/chunkpay gateway --id=17 --log x --dir=/d":  "gateway-17 /d",
		"chunkpay broker add --dir d":                    "",
		"chunkpay bench finale.json --dir d --id 1":      "",
		"nohup chunkpay gateway --dir d --id 1":          "",
		"chunkpay gateway --dir d --id larger-than-zero": "",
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
