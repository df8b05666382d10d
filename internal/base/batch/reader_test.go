package batch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallersOnlyJoinReadsThatStartLater(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		readCount := 0
		reader := NewReader(func(context.Context, string) (int, error) {
			readCount++
			time.Sleep(time.Second)
			return readCount, nil
		})
		results := make(chan int)
		for range 4 {
			go func() {
				value, _ := reader.Read(t.Context(), "tag")
				results <- value
			}()
			synctest.Wait()
		}
		require.Equal(t, []int{1, 2, 2, 2}, []int{<-results, <-results, <-results, <-results})
	})
}
