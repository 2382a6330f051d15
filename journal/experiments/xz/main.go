//go:build ignore

// This prices the recipe between each two xz files named: its bytes, and the CPU time to make and follow it.
//
//	go run journal/experiments/xz/main.go OLD NEW [OLD NEW]...
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/harborline/slipway/internal/format/delta/xz"
)

func main() {
	for names := range slices.Chunk(os.Args[1:], 2) {
		older, err := os.ReadFile(names[0])
		check(err)
		newer, err := os.ReadFile(names[1])
		check(err)
		start := spent()
		r, err := xz.Describe(bytes.NewReader(older), bytes.NewReader(newer), xz.Limits{Text: 1 << 30, Coded: 1 << 30})
		check(err)
		made := spent()
		var rebuilt bytes.Buffer
		check(xz.Rebuild(bytes.NewReader(older), r, &rebuilt))
		fmt.Printf("%s: %d bytes, recipe %d, exact %t; make %v, apply %v\n", names[1], len(newer), len(r.Coded), bytes.Equal(rebuilt.Bytes(), newer), made-start, spent()-made)
	}
}

func spent() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Round(10 * time.Millisecond)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
