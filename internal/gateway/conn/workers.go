package conn

import "sync"

// maxIdleWorkers covers the joins that are in progress at the peak of a finale.
const maxIdleWorkers = 32

// workerPool serves each connection on a goroutine that has served others, if one is
// idle. A new goroutine would grow and copy its stack five times during a handshake.
type workerPool struct {
	serve func(*acceptedConn)

	mutex sync.Mutex
	// idle is a stack, since the memory of the last worker is the most likely to be cached.
	idle   []chan *acceptedConn
	closed bool
}

// start does not block.
func (p *workerPool) start(c *acceptedConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if lastIndex := len(p.idle) - 1; lastIndex >= 0 {
		p.idle[lastIndex] <- c
		p.idle = p.idle[:lastIndex]
	} else {
		go p.runWorker(c)
	}
}

func (p *workerPool) runWorker(c *acceptedConn) {
	for next := make(chan *acceptedConn, 1); c != nil; c = <-next {
		if p.serve(c); !p.addIdleWorker(next) {
			return
		}
	}
}

func (p *workerPool) addIdleWorker(next chan *acceptedConn) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed || len(p.idle) == maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, next)
	return true
}

// close ends each worker once it is idle.
func (p *workerPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, next := range p.idle {
		close(next)
	}
	p.idle, p.closed = nil, true
}
