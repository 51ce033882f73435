package gateway

import "testing"

func TestTLSBufferFieldsExist(t *testing.T) {
	if !recordBufferField.exists || !handshakeBufferField.exists {
		t.Errorf("tls.Conn has rawInput: %t, hand: %t; without them each viewer needs about 10 KB more",
			recordBufferField.exists, handshakeBufferField.exists)
	}
}
