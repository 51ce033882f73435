package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/novellastream/chunkpay/workloads"
)

// maxFileSize is the limit on a workload file, in bytes.
const maxFileSize = 1 << 20

// Load reads the workload at path. If no such file exists and path is the name
// of a reference workload, with or without ".json", it returns that workload.
func Load(path string) (*Workload, error) {
	var file fs.File
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if file, err = workloads.Files.Open(strings.TrimSuffix(path, ".json") + ".json"); err != nil {
			return nil, fmt.Errorf("workload %q is neither a file nor one of %s", path, strings.Join(ListReferenceNames(), ", "))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("workload: %w", err)
	}
	defer file.Close()
	workload, err := Parse(file)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return workload, nil
}

// ListReferenceNames returns the file names of the embedded workloads.
func ListReferenceNames() []string {
	names, _ := fs.Glob(workloads.Files, "*.json") // The pattern is valid.
	return names
}

// Parse decodes and validates one workload. The input is UTF-8, or UTF-16 with
// a byte order mark.
func Parse(input io.Reader) (*Workload, error) {
	text := transform.NewReader(input, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
	data, err := io.ReadAll(io.LimitReader(text, maxFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxFileSize {
		return nil, fmt.Errorf("size exceeds the limit of %d bytes", maxFileSize)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	workload := new(Workload)
	if err := decoder.Decode(workload); err != nil {
		return nil, describeDecodeError(data, err)
	}
	end := decoder.InputOffset()
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("line %d: data follows the JSON object", findLine(data, end))
	}
	if err := checkValue(json.NewDecoder(bytes.NewReader(data)), data, ""); err != nil {
		return nil, err
	}
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	return workload, nil
}

// checkValue reads one value of field from valid JSON, and refuses what
// encoding/json accepts silently: a repeated field, and null in place of a number.
func checkValue(decoder *json.Decoder, data []byte, field string) error {
	token, err := decoder.Token()
	if err != nil {
		return err
	}
	if token == nil && !slices.Contains([]string{"", "name", "description", "events", "title"}, field) {
		return fmt.Errorf("line %d: field %q is null: give it a value or omit it", findLine(data, decoder.InputOffset()), field)
	}
	if token != json.Delim('{') && token != json.Delim('[') {
		return nil
	}
	seenFields := map[string]bool{}
	for decoder.More() {
		if token == json.Delim('{') {
			key, err := decoder.Token()
			if err != nil {
				return err
			}
			if field = strings.ToLower(fmt.Sprint(key)); seenFields[field] {
				return fmt.Errorf("line %d: field %q is repeated", findLine(data, decoder.InputOffset()), field)
			}
			seenFields[field] = true
		}
		if err := checkValue(decoder, data, field); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

func describeDecodeError(data []byte, err error) error {
	var syntaxError *json.SyntaxError
	var typeError *json.UnmarshalTypeError
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("input ends before the JSON object is complete")
	case errors.As(err, &syntaxError):
		return fmt.Errorf("line %d: %w", findLine(data, syntaxError.Offset), err)
	case errors.As(err, &typeError) && typeError.Field == "":
		return fmt.Errorf("input is a JSON %s, expected an object", typeError.Value)
	case errors.As(err, &typeError):
		return fmt.Errorf("line %d: %s is a JSON %s, expected %s",
			findLine(data, typeError.Offset), typeError.Field, typeError.Value, typeError.Type.Kind())
	}
	return err
}

func findLine(data []byte, offset int64) int {
	return 1 + bytes.Count(data[:min(int(offset), len(data))], []byte("\n"))
}
