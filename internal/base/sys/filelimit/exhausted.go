package filelimit

import (
	"errors"
	"syscall"
)

// IsExhausted reports whether err comes from the open-file limit of the process or of
// the system. Such an error says nothing about the file.
func IsExhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
