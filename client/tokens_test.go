package client

import (
	"math/rand/v2"
	"testing"

	"github.com/novellastream/chunkpay/payword"
)

func TestTokenCursorMatchesChain(t *testing.T) {
	var orders []chainOrder
	for index, length := range []uint16{1, 2, 8, 8, 16, 17, 100, 256, 256, 256, 257, 1000, payword.MaxChainLength, payword.MaxChainLength} {
		orders = append(orders, chainOrder{tokens: tokenCursor{salt: payword.Salt{byte(index)}, length: length}})
	}
	generateChains(orders)
	random, seeds := rand.New(rand.NewPCG(1, 2)), map[payword.Token]bool{{}: true}
	for _, order := range orders {
		length, seed := order.tokens.length, order.tokens.checkpoints[checkpointLevels-1]
		expected := payword.RestoreChain(order.tokens.salt, seed, length)
		if order.root != expected.Root() || seeds[seed] {
			t.Fatalf("length %d: root is %x, expected %x; seed is zero or repeated: %t", length, order.root, expected.Root(), seeds[seed])
		}
		seeds[seed] = true
		for _, maxStride := range []int{1, 5, 300} {
			cursor := order.tokens
			for index := uint16(1); index <= length; index += uint16(random.IntN(maxStride + 1)) {
				if token := cursor.advanceTo(index); token != expected.Token(index) {
					t.Fatalf("length %d, strides up to %d: token %d is %x, expected %x", length, maxStride, index, token, expected.Token(index))
				}
			}
		}
	}
}

func BenchmarkGenerateFourChains(b *testing.B) {
	orders := make([]chainOrder, 4)
	for index := range orders {
		orders[index].tokens.length = 256
	}
	for b.Loop() {
		generateChains(orders)
	}
}
