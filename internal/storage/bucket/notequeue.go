package bucket

import (
	"sync"

	"github.com/novellastream/chunkpay/internal/storage/archive"
)

// maxQueuedNotesSize bounds the memory of a noteQueue while the store hangs.
const maxQueuedNotesSize = 256 << 20

// noteQueue holds the files of recent notes that no tail has yet. It is safe for concurrent use.
type noteQueue struct {
	mutex sync.Mutex
	files []queuedFile
	size  int64
	// isComplete is false while the queue drops files, which only a checkpoint makes up for.
	isComplete bool
}

type queuedFile struct {
	archive.FileInfo
	content []byte
}

func (q *noteQueue) addFile(file archive.FileInfo, content []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.files = append(q.files, queuedFile{file, content})
	q.size += file.Size
	if !q.isComplete || q.size > maxQueuedNotesSize {
		q.files, q.size, q.isComplete = nil, 0, false
	}
}

// takeFiles empties the queue, and reports whether files are all that were added since the last call.
func (q *noteQueue) takeFiles() (files []queuedFile, isComplete bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	files = q.files
	q.files, q.size = nil, 0
	return files, q.isComplete
}

// reset empties the queue. It keeps later files only if isEnabled.
func (q *noteQueue) reset(isEnabled bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.files, q.size, q.isComplete = nil, 0, isEnabled
}
