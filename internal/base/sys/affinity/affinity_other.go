//go:build !linux

package affinity

import "errors"

type system struct{}

func readUsage() (usage, error) { return usage{}, errors.ErrUnsupported }

func (system) applyAffinity(bool) error { return nil }
