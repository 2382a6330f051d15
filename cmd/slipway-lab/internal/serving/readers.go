package serving

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/delay"
)

var errWrong = errors.New("wrong bytes")

// request asks for a file's bytes from one offset up to another.
type request struct {
	file
	from, to int
}

// load is readers who each make one request after another, from an address of their own.
type load struct {
	readers int
	rate    float64 // of each, in bytes a second, or 0 for no limit
	next    func() request
}

// target is a server under load.
type target struct {
	address, prefix string
	tls             bool
	cpu             func() time.Duration
}

type result struct {
	requests, bytes int64
	failed          int64 // refused or cut off, in the warm-up too
	took, cpu       time.Duration
}

// cost is in seconds of CPU for each GB.
func (r result) cost() float64 { return r.cpu.Seconds() / float64(r.bytes) * 1e9 }

type readers struct {
	load
	target
	requests, bytes, failed atomic.Int64
}

// run times the load for as long as meanwhile takes, once every reader has begun and the sockets' buffers are full.
func (l load) run(ctx context.Context, to target, meanwhile func(context.Context) error) (result, error) {
	rs := &readers{load: l, target: to}
	running, stop := context.WithCancel(ctx)
	defer stop()
	group, running := errgroup.WithContext(running)
	ramp := time.Duration(l.readers) * 250 * time.Microsecond
	for i := range l.readers {
		group.Go(func() error {
			delay.For(running, rand.N(ramp))
			return rs.read(running, i)
		})
	}
	delay.For(running, ramp+time.Second)
	began, requests, received, cpu := time.Now(), rs.requests.Load(), rs.bytes.Load(), to.cpu()
	err := meanwhile(running)
	r := result{rs.requests.Load() - requests, rs.bytes.Load() - received, rs.failed.Load(), time.Since(began), to.cpu() - cpu}
	stop()
	return r, errors.Join(group.Wait(), err, ctx.Err())
}

// read plays one reader until ctx ends.
func (rs *readers) read(ctx context.Context, reader int) error {
	for {
		err := rs.useConnection(ctx, reader)
		if errors.Is(err, errWrong) {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		default:
			rs.failed.Add(1)
			delay.For(ctx, time.Second)
		}
	}
}

func (rs *readers) useConnection(ctx context.Context, reader int) error {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 7, byte(reader/250), byte(1+reader%250))}}
	if rs.rate > 0 {
		dialer.Control = asHomeLink
	}
	socket, err := dialer.DialContext(ctx, "tcp", rs.address)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	conn := socket
	if rs.tls {
		conn = tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
	}
	in := bufio.NewReader(conn)
	for due := time.Now(); ; rs.requests.Add(1) {
		if err := rs.download(ctx, conn, in, &due); err != nil {
			return err
		}
	}
}

// asHomeLink gives a socket the Internet's packets, and a window that doesn't swallow a file.
func asHomeLink(_, _ string, socket syscall.RawConn) (err error) {
	failed := socket.Control(func(fd uintptr) {
		err = errors.Join(
			syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 64<<10),
			syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1448))
	})
	return errors.Join(failed, err)
}

var buffers = sync.Pool{New: func() any { return new([64 << 10]byte) }}

// download makes one request. due is when a slow reader may next read.
func (rs *readers) download(ctx context.Context, out io.Writer, in *bufio.Reader, due *time.Time) error {
	r := rs.next()
	var span string
	if r.to-r.from < len(r.bytes) {
		span = fmt.Sprintf("Range: bytes=%d-%d\r\n", r.from, r.to-1)
	}
	if _, err := fmt.Fprintf(out, "GET %s%s HTTP/1.1\r\nHost: lab\r\n%s\r\n", rs.prefix, r.path, span); err != nil {
		return err
	}
	response, err := http.ReadResponse(in, nil) //nolint:bodyclose // closing would read the rest
	if err != nil {
		return err
	}
	if response.StatusCode >= http.StatusInternalServerError {
		return errors.New(response.Status)
	}
	if response.ContentLength != int64(r.to-r.from) {
		return fmt.Errorf("%w: %s gave %s with a length of %d", errWrong, r.path, response.Status, response.ContentLength)
	}
	for want := r.bytes[r.from:r.to]; len(want) > 0; {
		n, err := readAndCompare(response.Body, want)
		if err != nil {
			return fmt.Errorf("%s from %s: %w", r.path, rs.address, err)
		}
		want = want[n:]
		rs.bytes.Add(int64(n))
		if rs.rate > 0 {
			*due = due.Add(time.Duration(float64(n) / rs.rate * float64(time.Second)))
			delay.For(ctx, time.Until(*due))
		}
	}
	return nil
}

func readAndCompare(body io.Reader, want []byte) (int, error) {
	buffer := buffers.Get().(*[64 << 10]byte)
	defer buffers.Put(buffer)
	n, err := io.ReadFull(body, buffer[:min(len(buffer), len(want))])
	if !bytes.Equal(buffer[:n], want[:n]) {
		return 0, errWrong
	}
	return n, err
}
