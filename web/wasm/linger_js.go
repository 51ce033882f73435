package main

import (
	"context"
	"syscall/js"
)

// linger implements CoreSession.linger. A call of close ends it.
func (s *session) linger([]js.Value) (any, error) {
	s.Peer.Linger(context.Background())
	return nil, nil
}
