// Command delay-proxy adds a round trip to TCP connections, where the kernel
// has no netem. Like TCP, it charges one for the handshake and carries at most
// 4 MiB a round trip on each connection. It has no slow start and no loss.
//
//	go run . LISTEN TARGET 300ms
package main

import (
	"log"
	"net"
	"os"
	"time"
)

const (
	window = 4 << 20
	packet = 64 << 10
)

func main() {
	roundTrip, err := time.ParseDuration(os.Args[3])
	if err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", os.Args[1])
	for err == nil {
		var near net.Conn
		if near, err = listener.Accept(); err == nil {
			go serve(near, roundTrip)
		}
	}
	log.Fatal(err)
}

func serve(near net.Conn, roundTrip time.Duration) {
	defer near.Close()
	time.Sleep(roundTrip)
	far, err := net.Dial("tcp", os.Args[2])
	if err != nil {
		return
	}
	go carry(far, near, roundTrip)
	carry(near, far, roundTrip)
}

func carry(to, from net.Conn, roundTrip time.Duration) {
	defer to.Close()
	type flight struct {
		data []byte
		sent time.Time
	}
	const unit = 4 << 10
	flights, unacknowledged := make(chan flight, window/unit), make(chan struct{}, window/unit)
	go func() {
		defer close(flights)
		buf := make([]byte, packet)
		for {
			n, err := from.Read(buf)
			if err != nil {
				return
			}
			for range n / unit {
				unacknowledged <- struct{}{}
			}
			flights <- flight{append([]byte(nil), buf[:n]...), time.Now()}
		}
	}()
	for f := range flights {
		time.Sleep(time.Until(f.sent.Add(roundTrip / 2)))
		_, _ = to.Write(f.data)
		time.AfterFunc(roundTrip/2, func() {
			for range len(f.data) / unit {
				<-unacknowledged
			}
		})
	}
}
