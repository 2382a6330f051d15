//go:build ignore

// Checkcost times three ways to check the CRC of 160 kB frames of a file in the page cache.
//
//	go run checkcost.go FILE
package main

import (
	"fmt"
	"hash/crc32"
	"math/rand"
	"os"
	"syscall"
	"time"
)

const frame = 160 << 10

func main() {
	file, _ := os.Open(os.Args[1])
	info, _ := file.Stat()
	fd, size := int(file.Fd()), int(info.Size())
	table := crc32.MakeTable(crc32.Castagnoli)
	buf := make([]byte, frame)
	whole, _ := syscall.Mmap(fd, 0, size, syscall.PROT_READ, syscall.MAP_SHARED|syscall.MAP_POPULATE)
	run := func(name string, check func(at int)) {
		began := time.Now()
		for _, i := range rand.Perm(size / frame) {
			check(i * frame)
		}
		fmt.Printf("%-24s %.3f s/GB\n", name, time.Since(began).Seconds()/float64(size)*1e9)
	}
	for range 2 {
		run("CRC alone", func(int) { crc32.Checksum(buf, table) })
		run("pread", func(at int) { file.ReadAt(buf, int64(at)); crc32.Checksum(buf, table) })
		run("mapped for good", func(at int) { crc32.Checksum(whole[at:at+frame], table) })
		run("mapped for each frame", func(at int) {
			m, _ := syscall.Mmap(fd, int64(at), frame, syscall.PROT_READ, syscall.MAP_SHARED|syscall.MAP_POPULATE)
			crc32.Checksum(m, table)
			syscall.Munmap(m)
		})
	}
}
