package main

import (
	"context"
	"fmt"
	"syscall/js"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/jsbridge"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

const walletSaveTimeout = 10 * time.Second

// manifestSource implements manifest.Source with the readManifestFile of CoreOptions.
type manifestSource struct{ options js.Value }

func (s manifestSource) ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	data, err := jsbridge.Await(ctx, s.options, "readManifestFile", path)
	if err != nil {
		return 0, fmt.Errorf("fetch %s: %w", path, err)
	}
	return js.CopyBytesToGo(buffer, data.Call("subarray", offset)), nil
}

// walletStore implements client.UrgentStore with a CoreWallet, which its caller has
// locked and loaded, and unlocks afterwards.
type walletStore struct{ wallet js.Value }

func (s walletStore) Open() ([]byte, error) {
	if contents := s.wallet.Get("contents"); contents.Truthy() {
		return jsbridge.CopyByteArray(contents), nil
	}
	return nil, nil
}

func (s walletStore) Save(data []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), walletSaveTimeout)
	defer cancel()
	_, err := jsbridge.Await(ctx, s.wallet, "save", jsbridge.NewByteArray(data))
	return err
}

func (s walletStore) SaveUrgently(data []byte) {
	s.wallet.Call("saveUrgently", jsbridge.NewByteArray(data))
}

func (walletStore) Close() error { return nil }

// chunkStore implements peer.Store with a JavaScript Map. WebAssembly memory
// never shrinks, and Go's collector lets it grow to twice the live data.
type chunkStore struct{ chunks js.Value }

func newChunkStore() chunkStore { return chunkStore{js.Global().Get("Map").New()} }

// encodeKey returns a number below 2^53, which JavaScript represents exactly.
func encodeKey(id manifest.ChunkID) int64 { return int64(id.Track)<<32 | int64(id.Index) }

func decodeKey(value js.Value) manifest.ChunkID {
	key := int64(value.Float())
	return manifest.ChunkID{Track: uint16(key >> 32), Index: uint32(key)}
}

// MarkTrusted implements peer.TrustedStore.
func (chunkStore) MarkTrusted() {}

func (s chunkStore) Put(id manifest.ChunkID, data []byte) error {
	return jsbridge.Try(func() { s.chunks.Call("set", encodeKey(id), jsbridge.NewByteArray(data)) })
}

func (s chunkStore) Get(id manifest.ChunkID, buffer []byte) bool {
	data := s.chunks.Call("get", encodeKey(id))
	return data.Truthy() && js.CopyBytesToGo(buffer, data) == len(buffer)
}

func (s chunkStore) Delete(id manifest.ChunkID) { s.chunks.Call("delete", encodeKey(id)) }

func (chunkStore) List() []peer.StoredChunk { return nil }

// buildClientConfig returns the configuration that a CoreSwarm describes.
func buildClientConfig(swarm, wallet js.Value) client.Config {
	// The client retries these failures by itself, so the page hears of them here.
	reportError := func(ctx context.Context, err error) error {
		if err != nil && ctx.Err() == nil {
			swarm.Call("reportError", map[string]any{"code": "gateway_unreachable", "message": err.Error()})
		}
		return err
	}
	sealer := swarm.Get("loginSealer")
	config := client.Config{
		Directory: func(ctx context.Context) (*client.Directory, error) {
			data, err := awaitWithSignal(ctx, swarm, "fetchDirectory")
			if err != nil {
				return nil, reportError(ctx, fmt.Errorf("fetch the gateway directory: %w", err))
			}
			directory, err := client.DecodeDirectory(jsbridge.CopyByteArray(data))
			return directory, reportError(ctx, err)
		},
		Login: func(ctx context.Context) (string, error) {
			token, err := jsbridge.Await(ctx, swarm, "login")
			if err != nil {
				return "", reportError(ctx, fmt.Errorf("get a login token: %w", err))
			}
			return token.String(), nil
		},
		Dialer: client.BrowserDialer{LoginSealer: sealer, FormatURL: func(address string) string {
			return swarm.Call("formatSocketUrl", address).String()
		}},
		Wallet:  walletStore{wallet},
		UseCash: swarm.Get("useCash").Bool(),
		// The page may end between the ledger's reply and its own report.
		KeepSpendResult: true,
		Handlers:        client.Handlers{Refused: func(refusal *client.Error) { swarm.Call("reportError", convertError(refusal)) }},
	}
	if sealer.Truthy() {
		config.GatewayKey = jsbridge.CopyByteArray(sealer.Get("gatewayKey"))
	}
	if addresses := convertArray(swarm.Get("gatewayAddresses"), js.Value.String); len(addresses) == 1 {
		config.Address = addresses[0]
	} else if len(addresses) > 1 {
		config.Directory = client.StaticGateways(addresses...)
	}
	return config
}
