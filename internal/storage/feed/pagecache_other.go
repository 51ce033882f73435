//go:build !linux

package feed

import "os"

func dropCachedPages(*os.File) {}
