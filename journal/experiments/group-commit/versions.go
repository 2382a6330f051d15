//go:build ignore

// Versions publishes so many one-file versions through the control API, 200 at a time, and prints the pace of each 10,000.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/testcluster"
	"github.com/harborline/slipway/internal/testrepo"
)

func main() {
	repo := testrepo.Must(config.LoadRepo(os.Getenv("SLIPWAY_REPO")))
	client := testrepo.Must(control.Open(repo, os.Getenv("SLIPWAY_KEY"), time.Minute))
	const round = 10_000
	for first := 0; first < testrepo.Must(strconv.Atoi(os.Args[1])); first += round {
		var group errgroup.Group
		group.SetLimit(200)
		times := make([]time.Duration, round)
		began := time.Now()
		for i := range round {
			group.Go(func() error {
				n := first + i
				change := testcluster.Change{Files: map[string]string{fmt.Sprintf("pool/%d/%d", n%500, n): strconv.Itoa(n)}}
				change.Name = strconv.Itoa(n)
				sent := time.Now()
				_, err := change.Send(context.Background(), client)
				times[i] = time.Since(sent)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			log.Fatal(err)
		}
		slices.Sort(times)
		fmt.Printf("%d: %.0f a second; median %v, worst %v\n", first+round, round/time.Since(began).Seconds(), times[round/2], times[round-1])
	}
}
