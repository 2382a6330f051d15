package watch

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// peerCounter adds up the bytes that TCP has delivered to some hosts. It sees only
// open connections, so it misses what one sent between the last look and its end.
type peerCounter struct {
	peers    []netip.Addr
	bySocket map[uint64]uint64 // at the last look
	total    uint64
}

func (c *peerCounter) sent() uint64 {
	if len(c.peers) == 0 {
		return 0
	}
	open := map[uint64]uint64{}
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		sockets, err := listSockets(family)
		if err != nil {
			return c.total // the next look makes up for it
		}
		for _, s := range sockets {
			if slices.Contains(c.peers, s.peer) {
				open[s.cookie] = s.acked
			}
		}
	}
	for cookie, acked := range open {
		c.total += acked - c.bySocket[cookie]
	}
	c.bySocket = open
	return c.total
}

type socket struct {
	cookie uint64 // the kernel's unique name for it
	peer   netip.Addr
	acked  uint64
}

// These are laid out as in sock_diag(7), with inet_diag_req_v2 and inet_diag_msg.
type (
	socketID struct {
		Ports       [2]uint16
		Local, Peer [16]byte
		Interface   uint32
		Cookie      uint64
	}
	diagRequest struct {
		Header                          unix.NlMsghdr
		Family, Protocol, Extensions, _ uint8
		States                          uint32
		ID                              socketID
	}
	diagReply struct {
		Family, State, Timer, Retransmits uint8
		ID                                socketID
		_                                 [5]uint32
	}
)

const (
	inetDiagInfo = 2 // the attribute that holds tcp_info
	established  = 1
)

// listSockets returns the host's established TCP connections.
func listSockets(family uint8) ([]socket, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	request := diagRequest{Family: family, Protocol: unix.IPPROTO_TCP, Extensions: 1 << (inetDiagInfo - 1), States: 1 << established}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	encoded, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return nil, err
	}
	if _, err := unix.Write(fd, encoded); err != nil {
		return nil, err
	}
	var sockets []socket
	buffer := make([]byte, 64<<10)
	for {
		n, err := unix.Read(fd, buffer)
		if err != nil {
			return nil, err
		}
		messages, err := syscall.ParseNetlinkMessage(buffer[:n])
		if err != nil {
			return nil, err
		}
		for _, m := range messages {
			if m.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
				return sockets, nil
			}
			s, err := parseSocket(m.Data)
			if err != nil {
				return nil, err
			}
			sockets = append(sockets, s)
		}
	}
}

func parseSocket(data []byte) (socket, error) {
	var reply diagReply
	n, err := binary.Decode(data, binary.NativeEndian, &reply)
	if err != nil {
		return socket{}, err
	}
	s := socket{cookie: reply.ID.Cookie, peer: netip.AddrFrom16(reply.ID.Peer).Unmap()}
	if reply.Family == unix.AF_INET {
		s.peer = netip.AddrFrom4([4]byte(reply.ID.Peer[:4]))
	}
	for attributes := data[n:]; len(attributes) >= unix.SizeofRtAttr; {
		length := int(binary.NativeEndian.Uint16(attributes))
		if binary.NativeEndian.Uint16(attributes[2:]) == inetDiagInfo {
			s.acked = binary.NativeEndian.Uint64(attributes[unix.SizeofRtAttr+unsafe.Offsetof(unix.TCPInfo{}.Bytes_acked):])
		}
		attributes = attributes[min((length+3)&^3, len(attributes)):]
	}
	return s, nil
}
