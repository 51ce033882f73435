package manifest

import (
	"context"
	"crypto/sha256"
	"syscall/js"

	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
)

// minWebCryptoSize is the size from which WebCrypto is worth its asynchronous call.
const minWebCryptoSize = 32 << 10

// webCrypto is undefined on a page that is not served securely.
var webCrypto = js.Global().Get("crypto").Get("subtle")

// computeHash prefers WebCrypto, which uses the processor's SHA instructions and
// does not occupy the page's thread (journal/decisions/browser-startup.md).
func computeHash(data []byte) Hash {
	if len(data) >= minWebCryptoSize && webCrypto.Truthy() {
		if digest, err := jsbridge.Await(context.Background(), webCrypto, "digest", "SHA-256", jsbridge.NewByteArray(data)); err == nil {
			return Hash(jsbridge.CopyArrayBuffer(digest))
		}
	}
	return sha256.Sum256(data)
}
