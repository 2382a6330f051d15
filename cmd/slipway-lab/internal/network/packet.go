package network

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// packet is what a TUN device gives: a virtio_net_hdr, and then an IP packet. With
// segmentation offload, that stands for a run of TCP segments that share its headers.
type packet []byte

const (
	virtioSize = 10
	// These are offsets in the virtio header.
	virtioType, virtioSegmentSize = 1, 4
	// These are offsets in the IP header.
	ipLength, ipChecksum, ipSource = 2, 10, 12
	// These are offsets in the TCP header.
	tcpSequence, tcpHeaderWords, tcpFlags, tcpChecksum = 4, 12, 13, 16

	tcpFIN = 1
)

func (p packet) isIPv4() bool { return len(p) >= virtioSize+20 && p[virtioSize]>>4 == 4 }

func (p packet) ip() []byte { return p[virtioSize : virtioSize+4*int(p[virtioSize]&15)] }

func (p packet) tcp() []byte {
	tcp := p[virtioSize+len(p.ip()):]
	return tcp[:4*int(tcp[tcpHeaderWords]>>4)]
}

func (p packet) source() netip.Addr { return netip.AddrFrom4([4]byte(p.ip()[ipSource:])) }

// without asks, for each segment that would be on the wire, whether it is lost.
// It returns a copy of each unbroken run of the others.
func (p packet) without(lost func() bool) (runs []packet) {
	if p[virtioType] == unix.VIRTIO_NET_HDR_GSO_NONE {
		if lost() {
			return nil
		}
		return []packet{bytes.Clone(p)}
	}
	segment := int(binary.NativeEndian.Uint16(p[virtioSegmentSize:]))
	size := len(p) - virtioSize - len(p.ip()) - len(p.tcp())
	start := 0
	for offset := 0; offset < size; offset += segment {
		if !lost() {
			continue
		}
		if offset > start {
			runs = append(runs, p.slice(start, offset))
		}
		start = offset + segment
	}
	if start < size {
		runs = append(runs, p.slice(start, size))
	}
	return runs
}

// slice returns a packet with part of this one's TCP payload.
func (p packet) slice(from, to int) packet {
	headers := virtioSize + len(p.ip()) + len(p.tcp())
	part := slices.Concat(p[:headers], p[headers+from:headers+to])
	ip := part.ip()
	binary.BigEndian.PutUint16(ip[ipLength:], uint16(len(part)-virtioSize))
	binary.BigEndian.PutUint16(ip[ipChecksum:], 0)
	binary.BigEndian.PutUint16(ip[ipChecksum:], ^checksum(ip, 0))

	tcp := part.tcp()
	binary.BigEndian.PutUint32(tcp[tcpSequence:], binary.BigEndian.Uint32(tcp[tcpSequence:])+uint32(from))
	if headers+to < len(p) {
		tcp[tcpFlags] &^= tcpFIN
	}
	// With checksum offload, the field holds only the sum of the pseudo-header.
	binary.BigEndian.PutUint16(tcp[tcpChecksum:], checksum(ip[ipSource:ipSource+8], uint32(unix.IPPROTO_TCP+len(tcp)+to-from)))
	return part
}

// checksum adds 16-bit words to a sum, as in RFC 1071.
func checksum(words []byte, sum uint32) uint16 {
	for word := range slices.Chunk(words, 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return uint16(sum)
}
