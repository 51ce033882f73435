package locality

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// Limits on the sizes of the files, in bytes.
const (
	maxListSize     = 64 << 20
	maxDatabaseSize = 2 << 30
)

// Files keeps a Table current with the operator's files. It is not safe for concurrent use.
type Files struct {
	// list is nil if the operator has none.
	list      *file[*prefixList]
	databases []*file[*database]
}

// OpenFiles reads the list, unless listPath is empty, and the databases. Its error names each file that is refused.
func OpenFiles(listPath string, databasePaths []string) (*Files, error) {
	f := new(Files)
	if listPath != "" {
		f.list = &file[*prefixList]{path: listPath, maxSize: maxListSize, parse: parseList}
	}
	for _, path := range databasePaths {
		f.databases = append(f.databases, &file[*database]{path: path, maxSize: maxDatabaseSize, parse: parseDatabase})
	}
	if _, err := f.Reload(); err != nil {
		return nil, err
	}
	return f, nil
}

// Reload reads each file that has changed, and reports whether BuildTable has a new result. A file
// that is missing or damaged keeps its previous content, and is in the error once for each change.
func (f *Files) Reload() (hasChanged bool, err error) {
	if f.list != nil {
		hasChanged, err = f.list.reload()
	}
	for _, database := range f.databases {
		hasDatabaseChanged, databaseErr := database.reload()
		hasChanged = hasChanged || hasDatabaseChanged
		err = errors.Join(err, databaseErr)
	}
	return hasChanged, err
}

// BuildTable returns the last content of each file that was accepted.
func (f *Files) BuildTable() *Table {
	table := new(Table)
	if f.list != nil {
		table.list = f.list.content
	}
	for _, database := range f.databases {
		table.databases = append(table.databases, database.content)
	}
	return table
}

// CountRefusedFiles returns the number of files whose present state is refused.
func (f *Files) CountRefusedFiles() (count int) {
	if f.list != nil && f.list.isRefused {
		count++
	}
	for _, database := range f.databases {
		if database.isRefused {
			count++
		}
	}
	return count
}

// file is the last accepted content of one path.
type file[Content any] struct {
	path    string
	maxSize int64
	parse   func([]byte) (Content, error)

	content Content
	// readState is the state of the file at the last read, and seenState that at the last call of
	// reload. Each is nil if the file was missing.
	readState, seenState fs.FileInfo
	wasRead, isRefused   bool
}

// reload reads a change once two calls in a row have seen the same state, since the first part of a
// list that is still being copied is a valid list.
func (f *file[Content]) reload() (hasChanged bool, err error) {
	state, err := os.Stat(f.path)
	isStable := isSameState(state, f.seenState)
	f.seenState = state
	if f.wasRead && (!isStable || isSameState(state, f.readState)) {
		return false, nil
	}
	f.readState, f.wasRead = state, true
	if err == nil {
		err = f.readContent(state.Size())
	}
	f.isRefused = err != nil
	return err == nil, err
}

func (f *file[Content]) readContent(size int64) error {
	if size > f.maxSize {
		return fmt.Errorf("%s: the file has %d bytes, maximum %d", f.path, size, f.maxSize)
	}
	data, err := os.ReadFile(f.path)
	if err != nil {
		return err
	}
	content, err := f.parse(data)
	if err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	f.content = content
	return nil
}

func isSameState(a, b fs.FileInfo) bool {
	if a == nil || b == nil {
		return a == nil && b == nil
	}
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime()) && a.Mode() == b.Mode()
}
