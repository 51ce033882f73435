package durable

import "io"

// WriteFile is [ReplaceFile] for content that is in memory.
func WriteFile(path string, data []byte) error {
	return ReplaceFile(path, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}
