package network

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestSegmentsAreLostOneByOne(t *testing.T) {
	const headers = virtioSize + 40
	p := append(make(packet, headers), "aabbccdde"...)
	p[virtioType] = unix.VIRTIO_NET_HDR_GSO_TCPV4
	binary.NativeEndian.PutUint16(p[virtioSegmentSize:], 2)
	p[virtioSize] = 0x45
	p[virtioSize+20+tcpHeaderWords] = 5 << 4
	p.tcp()[tcpFlags] = tcpFIN
	binary.BigEndian.PutUint32(p.tcp()[tcpSequence:], 100)

	for losses, want := range map[string][]string{
		".....": {"100 aabbccdde 1"},
		".x...": {"100 aa 0", "104 ccdde 1"},
		"x.xx.": {"102 bb 0", "108 e 1"},
		"....x": {"100 aabbccdd 0"},
		"xxxxx": nil,
	} {
		var got []string
		drawn := 0
		for _, run := range p.without(func() bool {
			drawn++
			return losses[drawn-1] == 'x'
		}) {
			got = append(got, fmt.Sprintf("%d %s %d", binary.BigEndian.Uint32(run.tcp()[tcpSequence:]), run[headers:], run.tcp()[tcpFlags]))
			if checksum(run.ip(), 0) != 0xffff || int(binary.BigEndian.Uint16(run.ip()[ipLength:])) != len(run)-virtioSize {
				t.Errorf("%s: a wrong IP header: %x", losses, run.ip())
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", losses, got, want)
		}
	}
}
