package main

import (
	"bytes"
	"fmt"
	"log"
	"runtime"
	"syscall"
	"time"
	"unsafe"
)

// lastByteOfDestination is its offset in a packet, after the offload header.
const lastByteOfDestination = 10 + 19

type packet struct {
	due  time.Time
	data []byte
}

// runSwitch joins the TUN devices port1 to port4, by the last byte of the
// destination's address, and holds each packet for delay.
func runSwitch(delay time.Duration) {
	queues := make([]chan packet, 5)
	for i := 1; i < len(queues); i++ {
		queues[i] = make(chan packet, 1<<16)
	}
	for i := 1; i < len(queues); i++ {
		port := openTunnel(fmt.Sprint("port", i))
		go deliver(queues[i], port)
		go func() {
			for buffer := make([]byte, 1<<17); ; {
				n, err := syscall.Read(port, buffer)
				if err != nil {
					log.Fatal(err)
				}
				if to := int(buffer[lastByteOfDestination]); to > 0 && to < len(queues) {
					queues[to] <- packet{time.Now().Add(delay), bytes.Clone(buffer[:n])}
				}
			}
		}()
	}
	select {}
}

func deliver(queue chan packet, port int) {
	runtime.LockOSThread()
	for p := range queue {
		for time.Until(p.due) > 0 { // Go's own timers round up to a millisecond
			wait := syscall.NsecToTimespec(int64(time.Until(p.due)))
			_ = syscall.Nanosleep(&wait, nil)
		}
		_, _ = syscall.Write(port, p.data) // a device that is down drops it
	}
}

func openTunnel(name string) int {
	const checksumAndSegments = 3
	fd, err := syscall.Open("/dev/net/tun", syscall.O_RDWR, 0)
	if err != nil {
		log.Fatal(err)
	}
	request := struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}{flags: syscall.IFF_TUN | syscall.IFF_NO_PI | syscall.IFF_VNET_HDR}
	copy(request.name[:], name)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		log.Fatal(errno)
	}
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), syscall.TUNSETOFFLOAD, checksumAndSegments); errno != 0 {
		log.Fatal(errno)
	}
	return fd
}
