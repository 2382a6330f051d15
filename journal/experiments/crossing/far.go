//go:build ignore

// Far makes 10.9.0.2 a name for this host that is 40 ms away, for kernels without netem.
package main

import (
	"log"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

func main() {
	fd, _ := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	request, _ := unix.NewIfreq("far")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		log.Fatal(err)
	}
	if err := exec.Command("sh", "-c", "ip addr add 10.9.0.1/24 dev far; ip link set far mtu 9000 txqueuelen 10000 up").Run(); err != nil {
		log.Fatal(err)
	}
	type packet struct {
		bytes []byte
		due   time.Time
	}
	tun, queue := os.NewFile(uintptr(fd), "tun"), make(chan packet, 20_000)
	go func() {
		for p := range queue {
			time.Sleep(time.Until(p.due))
			tun.Write(p.bytes)
		}
	}()
	for buffer := make([]byte, 9100); ; {
		if n, _ := tun.Read(buffer); n >= 20 && buffer[0]>>4 == 4 {
			p := append([]byte(nil), buffer[:n]...)
			copy(p[12:16], buffer[16:20]) // the swap leaves the checksums right
			copy(p[16:20], buffer[12:16])
			queue <- packet{p, time.Now().Add(20 * time.Millisecond)}
		}
	}
}
