package network

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
)

// AddFarHost adds an unshaped host that is a round trip away until ctx ends. Its
// link is two TUN devices with the lab holding each packet between them, so both
// ends run real TCP and the kernel needs no netem.
func (hub *Hub) AddFarHost(ctx context.Context, number int, roundTrip time.Duration) (*Host, error) {
	h, err := hub.newHost(number)
	if err != nil {
		return nil, err
	}
	near, err := openTunnel(h.port)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { near.Close() })
	var far *os.File
	if err := h.Do(func() (err error) { far, err = openTunnel("eth0"); return err }); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { far.Close() })
	go carry(near, far, roundTrip/2)
	go carry(far, near, roundTrip/2)

	end := func(place process.Place, device, local, remote string) error {
		return batch(ctx, place, "ip", "link set "+device+" txqueuelen 20000 up",
			fmt.Sprintf("address add %s peer %s dev %s", local, remote, device))
	}
	return h, errors.Join(end(nil, h.port, HubAddr, h.Addr.String()), end(h.Do, "eth0", h.Addr.String(), HubAddr),
		batch(ctx, h.Do, "ip", "link set lo up", "route add default via "+HubAddr))
}

// openTunnel makes a device that passes offload segments whole, as a veth does.
// Packet by packet, 1 Gbit/s takes over a core, and the link falls behind.
func openTunnel(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open a tunnel: %w", err)
	}
	err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	if err == nil {
		err = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("make a tunnel: %w", err), unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), name), nil
}

// carry passes on each packet after a delay, until from is closed.
func carry(from, to *os.File, delay time.Duration) {
	line := newDelayLine(delay, new(timing), func(p []byte) { _, _ = to.Write(p) }) // a device that is down drops it
	defer line.close()
	for buffer := make([]byte, 1<<17); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		line.add(bytes.Clone(buffer[:n]))
	}
}
