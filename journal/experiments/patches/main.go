//go:build ignore

// This prices a patch between each two files named: its bytes, and the CPU time to
// estimate, make and apply it.
//
//	go run journal/experiments/patches/main.go OLD NEW [OLD NEW]...
package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// records checks each read against its hash, as a store does.
type records map[object.ID]object.Record

func (r records) Get(_ context.Context, id object.ID) (object.Object, error) { return r[id].Verify() }

// add returns the chunks of data, and the bytes that the new ones take to send.
func (r records) add(data []byte) (chunks []manifest.Chunk, sent int) {
	var offset uint64
	check(object.Split(bytes.NewReader(data), func(chunk []byte) error {
		o := object.New(bytes.Clone(chunk)).Compress()
		if _, held := r[o.ID]; !held {
			sent += len(o.Data)
		}
		r[o.ID] = o.Record
		chunks = append(chunks, manifest.Chunk{ID: o.ID, Offset: offset, Size: uint64(o.Size)})
		offset += uint64(o.Size)
		return nil
	}))
	return chunks, sent
}

func main() {
	ctx := context.Background()
	for names := range slices.Chunk(os.Args[1:], 2) {
		held := records{}
		older, _ := held.add(read(names[0]))
		newer, whole := held.add(read(names[1]))
		pair := delta.Pair{Old: older, New: newer}

		var patch bytes.Buffer
		var stats delta.Stats
		estimate := best(func() error {
			_, err := delta.Estimate(ctx, held, pair)
			return err
		})
		making := func(workers int) time.Duration {
			return best(func() (err error) {
				patch.Reset()
				stats, err = delta.Make(ctx, held, []delta.Pair{pair}, workers, &patch)
				return err
			})
		}
		applying := func(workers int) time.Duration {
			options := delta.ApplyOptions{Bases: held, Put: func(object.Object) error { return nil }, MaxWork: stats.Work, Workers: workers}
			return best(func() error { return delta.Apply(ctx, bytes.NewReader(patch.Bytes()), options) })
		}
		times := fmt.Sprintf("CPU: estimate %v, make %v, apply %v", estimate, making(1), applying(1))
		_, sent := records{}.add(patch.Bytes())
		fmt.Printf("%s: whole %d, patched %d; work %d ms; %s\n", names[1], whole, sent+whole-int(stats.Replaces), stats.Work/1e6, times)
	}
}

func best(do func() error) time.Duration {
	least := time.Hour
	for range 3 {
		start := spent()
		check(do())
		least = min(least, spent()-start)
	}
	return least.Round(100 * time.Microsecond)
}

// spent is the process's CPU time, which a busy machine disturbs less than the clock's.
func spent() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func read(name string) []byte {
	data, err := os.ReadFile(name)
	check(err)
	return data
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
