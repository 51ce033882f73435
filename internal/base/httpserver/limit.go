package httpserver

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

// minActiveTime is how long a request is safe from eviction. It is also the age by
// which it must exceed an idle connection to be evicted first.
const minActiveTime = time.Minute

// LimitConnections keeps server at maxCount connections or fewer. A further one evicts
// the connection that has been idle for longest, so a client that leaks connections
// neither exhausts the file descriptors nor locks other clients out. It wraps
// server.ConnState, and the server must not be serving yet.
func LimitConnections(server *http.Server, maxCount int) {
	limiter, next := &connectionLimiter{maxCount: maxCount, evictableAt: map[net.Conn]time.Time{}}, server.ConnState
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		if limiter.recordState(connection, state); next != nil {
			next(connection, state)
		}
	}
}

type connectionLimiter struct {
	maxCount int

	mutex sync.Mutex
	// evictableAt has each open connection. The one with the earliest time is evicted first.
	evictableAt map[net.Conn]time.Time
}

func (l *connectionLimiter) recordState(connection net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isOpen := l.evictableAt[connection]; !isOpen && state != http.StateNew {
		return
	}
	switch state {
	case http.StateActive:
		l.evictableAt[connection] = time.Now().Add(minActiveTime)
	case http.StateNew, http.StateIdle:
		l.evictableAt[connection] = time.Now()
	case http.StateHijacked, http.StateClosed:
		delete(l.evictableAt, connection)
	}
	if len(l.evictableAt) <= l.maxCount {
		return
	}
	for other, evictableAt := range l.evictableAt {
		if evictableAt.Before(l.evictableAt[connection]) {
			connection = other
		}
	}
	delete(l.evictableAt, connection)
	// The close alert of TLS would wait for a peer that does not read.
	if encrypted, isEncrypted := connection.(*tls.Conn); isEncrypted {
		connection = encrypted.NetConn()
	}
	connection.Close()
}
