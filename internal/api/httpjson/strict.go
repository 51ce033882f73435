package httpjson

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// field is a member of the JSON object of a struct.
type field struct {
	name      string
	valueType reflect.Type
	// isRequired is true unless the tag has omitempty or omitzero.
	isRequired bool
}

// fieldCache maps a struct type to its []field.
var fieldCache sync.Map

func listFields(structType reflect.Type) []field {
	if cached, exists := fieldCache.Load(structType); exists {
		return cached.([]field)
	}
	var fields []field
	for _, structField := range reflect.VisibleFields(structType) {
		if name, options, _ := strings.Cut(structField.Tag.Get("json"), ","); name != "" && name != "-" {
			fields = append(fields, field{name, structField.Type, !strings.Contains(options, "omit")})
		}
	}
	fieldCache.Store(structType, fields)
	return fields
}

// checkStrictly refuses what encoding/json would silently replace or leave zero in
// a value of valueType: invalid UTF-8, repeated or misspelled names, and required
// fields that are missing or null.
func checkStrictly(data []byte, valueType reflect.Type) error {
	return checkValue(jsontext.NewDecoder(bytes.NewBuffer(data)), valueType)
}

func checkValue(decoder *jsontext.Decoder, valueType reflect.Type) error {
	for valueType.Kind() == reflect.Pointer {
		valueType = valueType.Elem()
	}
	switch kind := decoder.PeekKind(); {
	case kind == '{' && valueType.Kind() == reflect.Struct:
		return checkObject(decoder, listFields(valueType))
	case kind == '[' && valueType.Kind() == reflect.Slice:
		_, err := decoder.ReadToken()
		for err == nil && decoder.PeekKind() != ']' {
			err = checkValue(decoder, valueType.Elem())
		}
		if err == nil {
			_, err = decoder.ReadToken()
		}
		return err
	case kind == 'n' && valueType.Kind() != reflect.Slice:
		_ = decoder.SkipValue() // This only advances the pointer.
		return fmt.Errorf("value at %q is null", decoder.StackPointer())
	}
	return decoder.SkipValue()
}

func checkObject(decoder *jsontext.Decoder, fields []field) error {
	isPresent := make([]bool, len(fields))
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != '}' {
		var token jsontext.Token
		if token, err = decoder.ReadToken(); err != nil {
			break
		}
		name := token.String()
		index := slices.IndexFunc(fields, func(f field) bool { return f.name == name })
		if index < 0 {
			return fmt.Errorf("unknown field %q at %q", name, decoder.StackPointer())
		}
		if isPresent[index] = true; !fields[index].isRequired && decoder.PeekKind() == 'n' {
			err = decoder.SkipValue()
		} else {
			err = checkValue(decoder, fields[index].valueType)
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	for index := 0; err == nil && index < len(fields); index++ {
		if fields[index].isRequired && !isPresent[index] {
			return fmt.Errorf("required field %q is missing in the object at %q", fields[index].name, decoder.StackPointer())
		}
	}
	return err
}
