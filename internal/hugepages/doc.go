// Package hugepages asks the kernel to back the Go heap with huge pages.
package hugepages
