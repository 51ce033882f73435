package registry

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/novellastream/chunkpay/internal/base/durable"
)

// savedTimeResolution keeps the heartbeats of running hosts from changing the file often.
const savedTimeResolution = 5 * time.Minute

// Load fills an empty table from the file at path, if that exists.
func (t *Table) Load(path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return json.Unmarshal(data, &t.entries)
}

// Save writes the table to path if it has changed. It has one caller at a time.
func (t *Table) Save(path string) error {
	entries := map[string]entry{}
	t.mutex.Lock()
	for address, e := range t.entries {
		// A stop keeps its exact time, by which it overrides the records of other brokers.
		if !e.Host.Stopped {
			e.LastSeen = e.LastSeen.Truncate(savedTimeResolution)
		}
		entries[address] = e
	}
	t.mutex.Unlock()
	data, err := json.Marshal(entries)
	if err != nil || len(entries) == 0 || bytes.Equal(data, t.savedData) {
		return err
	}
	if err = durable.WriteFile(path, data); err == nil {
		t.savedData = data
	}
	return err
}
