package peerwire

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestTitleKeyPairsShareAKeyOnlyForEqualGenerators(t *testing.T) {
	generator := protocol.TitleGenerator(testutil.Must(GenerateKeyPair()).Public)
	own := testutil.Must(GenerateTitleKeyPair(generator))
	for name, testCase := range map[string]struct {
		remote   *KeyPair
		expected bool
	}{
		"same generator":    {testutil.Must(GenerateTitleKeyPair(generator)), true},
		"another generator": {testutil.Must(GenerateTitleKeyPair(protocol.TitleGenerator(testutil.Must(GenerateKeyPair()).Public))), false},
		"the base point":    {testutil.Must(GenerateKeyPair()), false},
	} {
		ownKey, remoteKey := testutil.Must(own.DeriveSharedKey(testCase.remote.Public)), testutil.Must(testCase.remote.DeriveSharedKey(own.Public))
		testutil.RequireEqual(t, "equal keys with "+name, *ownKey == *remoteKey, testCase.expected)
	}
	// A ticket without a generator has this value, for which every key would be equal.
	_, err := GenerateTitleKeyPair(protocol.TitleGenerator{})
	testutil.RequireEqual(t, "the zero generator is refused", err != nil, true)
}
