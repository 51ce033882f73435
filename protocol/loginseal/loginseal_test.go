package loginseal

import (
	"bytes"
	"crypto/hpke"
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func deriveTestKey(seedByte byte) *PrivateKey {
	return testutil.Must(DeriveKey(bytes.Repeat([]byte{seedByte}, 32)))
}

func sealTestLogin(t testing.TB, key *PrivateKey, frame []byte) ([]byte, *Sender) {
	sealedLogin, sender, err := SealLogin(key.PublicKey(), frame)
	testutil.RequireNoError(t, err)
	return sealedLogin, sender
}

func openTestLogin(t testing.TB, key *PrivateKey, sealedLogin []byte) *Recipient {
	_, recipient, err := OpenLogin([]*PrivateKey{key}, sealedLogin)
	testutil.RequireNoError(t, err)
	return recipient
}

// The page's WebCrypto wrote the request of the vector, and this package its replies. web/test/sealed-login.test.js
// checks the other direction.
func TestVectorPinsTheFormat(t *testing.T) {
	var vector struct {
		Seed, Frame, Request, Nonce, Proof []byte
		GatewayKey                         []byte `json:"gateway_key"`
		Replies                            []struct{ Frame, Ciphertext []byte }
	}
	testutil.RequireNoError(t, json.Unmarshal(testutil.Must(os.ReadFile("testdata/vector.json")), &vector))
	key := testutil.Must(DeriveKey(vector.Seed))
	testutil.RequireEqual(t, "public key", string(key.PublicKey()), string(vector.GatewayKey))
	frame, recipient, err := OpenLogin([]*PrivateKey{deriveTestKey(1), key}, vector.Request)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "frame", string(frame), string(vector.Frame))

	encapsulatedKey := bytes.Clone(vector.Request[protocol.GatewayKeyIDSize:][:protocol.GatewayKeySize])
	context := testutil.Must(hpke.NewRecipient(encapsulatedKey, key.key, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(loginInfo)))
	recipient.replies = testutil.Must(newReplyCipher(context.Export, vector.Nonce))
	for _, reply := range vector.Replies {
		testutil.RequireEqual(t, "ciphertext", string(recipient.SealReply(reply.Frame).Ciphertext), string(reply.Ciphertext))
	}
	testutil.RequireEqual(t, "the proof is valid", recipient.VerifyProof(&protocol.Proof{Secret: [16]byte(vector.Proof)}), true)
}

func TestCopiesOfALoginShareNoReplyKeyAndNoProof(t *testing.T) {
	key := deriveTestKey(1)
	sealedLogin, sender := sealTestLogin(t, key, []byte("login"))
	original, copied := openTestLogin(t, key, sealedLogin), openTestLogin(t, key, sealedLogin)
	reply, copiedReply := original.SealReply([]byte("reply")), copied.SealReply([]byte("reply"))
	testutil.RequireEqual(t, "equal ciphertexts", bytes.Equal(reply.Ciphertext, copiedReply.Ciphertext), false)
	frame, proof, err := sender.OpenReply(reply)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "reply", string(frame), "reply")
	testutil.RequireEqual(t, "the proof is valid on its connection", original.VerifyProof(&proof), true)
	testutil.RequireEqual(t, "the proof is valid on the copy's", copied.VerifyProof(&proof), false)
	_, _, err = sender.OpenReply(reply)
	testutil.RequireEqual(t, "a repeated reply is refused", err != nil, true)
}

func TestEachAlteredOrTruncatedLoginIsRefused(t *testing.T) {
	keys := []*PrivateKey{deriveTestKey(1)}
	sealedLogin, _ := sealTestLogin(t, keys[0], []byte("login"))
	testutil.RequireEqual(t, "overhead", len(sealedLogin)-len("login"), protocol.SealedLoginOverhead)
	for index := range sealedLogin {
		altered := bytes.Clone(sealedLogin)
		altered[index] ^= 1
		_, _, alteredErr := OpenLogin(keys, altered)
		_, _, truncatedErr := OpenLogin(keys, sealedLogin[:index])
		if alteredErr == nil || truncatedErr == nil || errors.Is(alteredErr, ErrUnknownKey) != (index < protocol.GatewayKeyIDSize) {
			t.Errorf("byte %d: the errors are %v after a change and %v after a cut", index, alteredErr, truncatedErr)
		}
	}
}

func TestKeyThatIsNotOnTheCurveSealsNothing(t *testing.T) {
	key := bytes.Clone(deriveTestKey(1).PublicKey())
	key[len(key)-1] ^= 1
	_, _, err := SealLogin(key, []byte("login"))
	testutil.RequireEqual(t, "the key is refused", err != nil, true)
}

func FuzzOpenLogin(f *testing.F) {
	key := deriveTestKey(1)
	sealedLogin, _ := sealTestLogin(f, key, []byte("login"))
	f.Add(protocol.EncodeSealedLogin(sealedLogin)[2])
	f.Add("sealed.")
	f.Fuzz(func(t *testing.T, subprotocol string) {
		decoded := protocol.DecodeSealedLogin(subprotocol)
		input := bytes.Clone(decoded)
		if frame, _, err := OpenLogin([]*PrivateKey{key}, decoded); err == nil && string(frame) != "login" {
			t.Errorf("subprotocol %q has the frame %q, which nobody has sealed", subprotocol, frame)
		}
		if len(decoded) > protocol.MaxUpgradeFrameSize || !bytes.Equal(decoded, input) {
			t.Errorf("the login of %d bytes exceeds the limit, or has been modified", len(decoded))
		}
	})
}

// The frame has the size of a joiner's with a token of 300 bytes.
func BenchmarkSealLogin(b *testing.B) {
	key, frame := deriveTestKey(1), make([]byte, 600)
	for b.Loop() {
		sealTestLogin(b, key, frame)
	}
}

func BenchmarkOpenLoginAndSealReply(b *testing.B) {
	key, reply := deriveTestKey(1), make([]byte, 2000)
	sealedLogin, _ := sealTestLogin(b, key, make([]byte, 600))
	b.ReportAllocs()
	for b.Loop() {
		openTestLogin(b, key, sealedLogin).SealReply(reply)
	}
}
