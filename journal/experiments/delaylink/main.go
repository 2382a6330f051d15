// Command delaylink joins two TUN devices, "near" and "far", and delays every
// packet between them. It stands in for netem on kernels that lack it, with
// real TCP at both ends. See link.sh.
package main

import (
	"bytes"
	"flag"
	"log"
	"syscall"
	"time"
	"unsafe"
)

func main() {
	roundTrip := flag.Duration("rtt", 300*time.Millisecond, "the round trip to add")
	flag.Parse()
	near, far := open("near"), open("far")
	go carry(near, far, *roundTrip/2)
	carry(far, near, *roundTrip/2)
}

func open(name string) int {
	fd, err := syscall.Open("/dev/net/tun", syscall.O_RDWR, 0)
	if err != nil {
		log.Fatal(err)
	}
	request := struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}{flags: syscall.IFF_TUN | syscall.IFF_NO_PI}
	copy(request.name[:], name)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		log.Fatal(errno)
	}
	return fd
}

func carry(from, to int, delay time.Duration) {
	type packet struct {
		due  time.Time
		data []byte
	}
	inFlight := make(chan packet, 1<<18)
	go func() {
		for p := range inFlight {
			time.Sleep(time.Until(p.due))
			_, _ = syscall.Write(to, p.data) // a device that is down drops it
		}
	}()
	for buf := make([]byte, 1<<16); ; {
		n, err := syscall.Read(from, buf)
		if err != nil {
			log.Fatal(err)
		}
		inFlight <- packet{time.Now().Add(delay), bytes.Clone(buf[:n])}
	}
}
