// Package hugepages asks the kernel to back the Go heap and the program with huge pages.
package hugepages
