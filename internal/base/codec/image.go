package codec

import "unsafe"

// ViewBytes returns the memory of rows, whose type must have no pointers or padding.
// On a little-endian processor, that is an encoding which costs nothing.
func ViewBytes[Row any](rows []Row) []byte {
	var row Row
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(rows))), len(rows)*int(unsafe.Sizeof(row)))
}
