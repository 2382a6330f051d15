package origin_test

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

func TestAFollowerThatCannotBeCalledDoesNotMakePublishesQueue(t *testing.T) {
	for _, size := range []int{100, 200_000} { // the larger are forwarded while they are uploaded
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				c.Publish(files{"first": "one"})
				firstInChain := follower(c)
				for _, n := range otherNodes(c, firstInChain) {
					n.Cut(firstInChain)
				}
				time.Sleep(8 * time.Second)
				start := time.Now()
				var publishes sync.WaitGroup
				for i := range 16 {
					publishes.Go(func() {
						if _, err := (change{Files: files{fmt.Sprint("f", i): noise(byte(i), size)}}).Send(t.Context(), c.Client(c.AdminKey)); err != nil {
							t.Error(err)
						}
					})
				}
				publishes.Wait()
				if took := time.Since(start); took > 2*time.Second {
					t.Errorf("16 publishes took %v", took)
				}
			})
		})
	}
}
