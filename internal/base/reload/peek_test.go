package reload

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPeekDoesNotWaitForALoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		contents := make(chan int, 1)
		contents <- 1
		value, _ := New(func() (int, error) { return <-contents, nil })
		for range 3 {
			time.Sleep(MaxAge)
			if content := value.Peek(); content != 1 {
				t.Fatalf("content is %d while a load blocks, expected 1", content)
			}
		}
		contents <- 2
		if synctest.Wait(); value.Peek() != 2 {
			t.Errorf("content is %d after the load, expected 2", value.Peek())
		}
	})
}
