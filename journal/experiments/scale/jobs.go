//go:build ignore

// Jobs sends COUNT jobs of two small files from 128 builders, to a stage or as versions. At each tenth it times lone
// jobs, and reports the CPU time that the origin's processes spent on them, and their memory.
//
//	jobs COUNT STAGE|- IDLE PID...
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func cpu(pids []string) (total time.Duration) {
	for _, pid := range pids {
		fields := strings.Fields(string(must(os.ReadFile("/proc/" + pid + "/stat"))))
		total += time.Duration(must(strconv.Atoi(fields[13]))+must(strconv.Atoi(fields[14]))) * 10 * time.Millisecond
	}
	return total
}

func peak(pids []string) (mib int) {
	for _, pid := range pids {
		found := regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(must(os.ReadFile("/proc/" + pid + "/status")))
		mib = max(mib, must(strconv.Atoi(string(found[1])))>>10)
	}
	return mib
}

func main() {
	count, stage, idle, pids := must(strconv.Atoi(os.Args[1])), strings.Trim(os.Args[2], "-"), must(time.ParseDuration(os.Args[3])), os.Args[4:]
	client := must(control.Open(must(config.LoadRepo(os.Getenv("SLIPWAY_REPO"))), os.Getenv("SLIPWAY_KEY"), 5*time.Minute))
	send := func(stage string) time.Duration {
		name := strings.ToLower(rand.Text())
		folder := fmt.Sprintf("pool/%s/%s/", name[:1], name[:10])
		job := testcluster.Change{
			Request: control.Request{Name: name, Stage: stage},
			Files:   map[string]string{folder + name[:10] + "_1.0_amd64.bin": rand.Text(), folder + name[:10] + "_1.0_arm64.bin": rand.Text()},
		}
		began := time.Now()
		must(job.Send(context.Background(), client))
		return time.Since(began)
	}
	const lone, steps = 100, 10
	timeLone := func() string {
		before := cpu(pids)
		var took []time.Duration
		for range lone {
			took = append(took, send(stage))
		}
		slices.Sort(took)
		return fmt.Sprintf("lone %.1f ms, CPU %.1f ms", took[lone/2].Seconds()*1000, (cpu(pids)-before).Seconds()*1000/lone)
	}
	fmt.Println(0, timeLone())
	for step := 1; step <= steps; step++ {
		var left, slowest atomic.Int64
		left.Store(int64(count/steps - lone))
		var builders sync.WaitGroup
		began, before := time.Now(), cpu(pids)
		for range 128 {
			builders.Go(func() {
				for left.Add(-1) >= 0 {
					send(stage)
				}
			})
		}
		builders.Go(func() {
			for ; left.Load() > 0; time.Sleep(time.Second) {
				slowest.Store(max(slowest.Load(), int64(send(""))))
			}
		})
		builders.Wait()
		crowd := fmt.Sprintf("%.0f a second, CPU %.2f ms each, slowest fix %.2f s", float64(count/steps)/time.Since(began).Seconds(),
			(cpu(pids)-before).Seconds()*1000/float64(count/steps), time.Duration(slowest.Load()).Seconds())
		fmt.Printf("%d %s; %s; peak %d MiB\n", step*count/steps, timeLone(), crowd, peak(pids))
	}
	time.Sleep(idle)
	fmt.Printf("after %v idle: %.1f ms; peak %d MiB\n", idle, send(stage).Seconds()*1000, peak(pids))
}
