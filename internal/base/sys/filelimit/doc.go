// Package filelimit reads the limit on the open files of this process.
package filelimit
