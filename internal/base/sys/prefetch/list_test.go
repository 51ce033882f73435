package prefetch

import (
	"testing"
	"unsafe"
)

func TestListCoversEveryLineOfValue(t *testing.T) {
	rows := make([][13]uint64, 100)
	var list List
	for index := range rows {
		Add(&list, &rows[index])
		requested := map[uintptr]bool{}
		for _, address := range list.addresses[:list.count] {
			requested[address/lineSize] = true
		}
		for word := range rows[index] {
			if !requested[uintptr(unsafe.Pointer(&rows[index][word]))/lineSize] {
				t.Fatalf("the line of word %d of row %d is not in the list", word, index)
			}
		}
		list.Flush()
	}
}

func TestFullListDropsRequests(t *testing.T) {
	var list List
	for range 2 * len(list.addresses) {
		Add(&list, (*uint64)(nil))
	}
	if list.count != len(list.addresses) {
		t.Errorf("count is %d, expected %d", list.count, len(list.addresses))
	}
	if list.Flush(); list.count != 0 {
		t.Errorf("count after Flush is %d, expected 0", list.count)
	}
}
