package payword_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

var (
	privateKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey  = privateKey.Public().(ed25519.PublicKey)
	macKey     = []byte("mac key")
)

func issueCommitments(count int) []payword.Commitment {
	authenticator := payword.NewAuthenticator(macKey)
	commitments := make([]payword.Commitment, count)
	for index := range commitments {
		terms := payword.Terms{Chain: payword.ChainID{Sequence: uint64(index)}, Length: 8, Price: 100, Class: payword.Cash}
		commitments[index] = payword.Commitment{Terms: terms, Anchor: authenticator.IssueAnchor(&terms, 0, payword.Token{byte(index)})}
	}
	payword.SignCommitments(privateKey, commitments)
	return commitments
}

func TestEveryCommitmentOfABatchVerifies(t *testing.T) {
	otherKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	for _, count := range []int{1, 2, 3, 5, 127, 128, 129} {
		commitments := issueCommitments(count)
		for index := range commitments {
			if err := commitments[index].Verify(publicKey); err != nil {
				t.Fatalf("commitment %d of %d: %v", index, count, err)
			}
		}
		if commitments[0].Verify(otherKey) == nil || commitments[0].Verify(nil) == nil {
			t.Errorf("a commitment of %d verifies with a wrong or missing key", count)
		}
	}
}

func TestEveryBitOfACommitmentIsAuthenticated(t *testing.T) {
	original := issueCommitments(3)[2]
	encoded, _ := original.MarshalBinary()
	authenticator := payword.NewAuthenticator(macKey)
	if !authenticator.VerifyAnchor(&original.Terms, &original.Anchor) {
		t.Fatal("the unchanged anchor is refused")
	}
	// The cache of signatures then holds the original, which must not validate a forgery.
	if err := original.Verify(publicKey); err != nil {
		t.Fatalf("the unchanged commitment is refused: %v", err)
	}
	for bit := range 8 * len(encoded) {
		changed := bytes.Clone(encoded)
		changed[bit/8] ^= 1 << (bit % 8)
		var forged payword.Commitment
		if forged.UnmarshalBinary(changed) != nil {
			continue
		}
		for attempt := range 2 {
			if forged.Verify(publicKey) == nil {
				t.Errorf("attempt %d: the signature verifies with bit %d flipped", attempt, bit)
			}
		}
		if (forged.Terms != original.Terms || forged.Anchor != original.Anchor) && authenticator.VerifyAnchor(&forged.Terms, &forged.Anchor) {
			t.Errorf("the tag verifies with bit %d flipped", bit)
		}
	}
}

func TestCommitmentSurvivesJSON(t *testing.T) {
	original := issueCommitments(3)[1]
	var decoded payword.Commitment
	data, err := json.Marshal(original)
	if err = errors.Join(err, json.Unmarshal(data, &decoded)); err != nil || !reflect.DeepEqual(decoded, original) {
		t.Errorf("%s decodes as (%+v, %v)", data, decoded, err)
	}
}

func TestVerifyEntitlement(t *testing.T) {
	issued := payword.Entitlement{Account: payword.AccountID{1}, ExpiresAt: 100, KeyID: 1}
	issued.Sign(privateKey)
	text, _ := issued.MarshalText()
	var entitlement payword.Entitlement
	if err := errors.Join(entitlement.UnmarshalText(text), entitlement.Verify(publicKey, time.Unix(99, 0))); err != nil {
		t.Errorf("before expiry: %v", err)
	}
	if err := entitlement.Verify(publicKey, time.Unix(100, 0)); !errors.Is(err, payword.ErrEntitlementExpired) {
		t.Errorf("at expiry: %v, expected ErrEntitlementExpired", err)
	}
	entitlement.ExpiresAt++
	if err := entitlement.Verify(publicKey, time.Unix(100, 0)); !errors.Is(err, payword.ErrBadSignature) {
		t.Errorf("with an extended expiry: %v, expected ErrBadSignature", err)
	}
}

func FuzzCommitment(f *testing.F) {
	original := issueCommitments(1)[0]
	encoded, _ := original.MarshalBinary()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, input []byte) {
		var commitment payword.Commitment
		if commitment.UnmarshalBinary(input) == nil && commitment.Verify(publicKey) == nil && !bytes.Equal(input, encoded) {
			t.Errorf("forged commitment %x verifies", input)
		}
	})
}

func BenchmarkSign128Commitments(b *testing.B) {
	commitments := issueCommitments(128)
	for b.Loop() {
		payword.SignCommitments(privateKey, commitments)
	}
}
