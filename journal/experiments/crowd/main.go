// Command crowd holds a mirror at its limit on connections: slow downloads of
// one large file, and clients that fetch small ones as fast as they can.
//
//	crowd ADDR LARGE-PATH LIST-OF-SMALL-PATHS SLOW BUSY SECONDS
package main

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var small, slowBytes, refused atomic.Int64

func main() {
	list, _ := os.ReadFile(os.Args[3])
	paths := strings.Fields(string(list))
	number := func(i int) int { n, _ := strconv.Atoi(os.Args[i]); return n }
	for range number(4) {
		go client(func() string { return os.Args[2] }, func(body io.Reader) (err error) {
			for ; err == nil; time.Sleep(time.Second / 2) {
				_, err = io.CopyN(io.Discard, body, 10_000)
				slowBytes.Add(10_000)
			}
			return err
		})
	}
	for range number(5) {
		go client(func() string { return paths[int(math.Pow(float64(len(paths)), rand.Float64()))-1] }, func(body io.Reader) error {
			small.Add(1)
			_, err := io.Copy(io.Discard, body)
			return err
		})
	}
	time.Sleep(time.Duration(number(6)) * time.Second)
	fmt.Println("small files", small.Load(), "slow MB", slowBytes.Load()/1e6, "refused or cut", refused.Load())
}

func client(path func() string, read func(io.Reader) error) {
	for ; ; time.Sleep(time.Second) {
		c, err := net.Dial("tcp", os.Args[1])
		if err != nil {
			continue
		}
		c.(*net.TCPConn).SetReadBuffer(64 << 10)
		for in := bufio.NewReader(c); ; {
			fmt.Fprintf(c, "GET /v/1/%s HTTP/1.1\r\nHost: m\r\n%s\r\n", path(), os.Getenv("HEADER"))
			if r, err := http.ReadResponse(in, nil); err != nil || r.StatusCode != 200 || read(r.Body) != nil {
				break
			}
		}
		refused.Add(1)
		c.Close()
	}
}
