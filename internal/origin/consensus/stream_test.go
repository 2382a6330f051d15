package consensus

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harborline/slipway/internal/origin/consensus/replica"
)

// A wire is a listener whose connections can be made to swallow everything
// without closing, as they do when a router forgets them.
type wire struct {
	net.Listener
	era atomic.Int64 // connections from an earlier one are dead
}

type wireConn struct {
	net.Conn
	wire *wire
	era  int64
}

func (w *wire) Accept() (net.Conn, error) {
	conn, err := w.Listener.Accept()
	return wireConn{conn, w, w.era.Load()}, err
}

func (c wireConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || c.era == c.wire.era.Load() {
			return n, err
		}
	}
}

func TestDeadConnectionsAreReplaced(t *testing.T) {
	onCluster(t, 3, func(_ *testing.T, c *cluster) {
		c.commit("a")
		c.expect("a")
		for _, m := range c.machines {
			m.wire.era.Add(1)
		}
		c.expect("a")
	})
}

func TestHandlerRefusesStrangers(t *testing.T) {
	onCluster(t, 1, func(t *testing.T, c *cluster) {
		m := c.machines[0]
		peer := c.config(&machine{Member: Member{ID: 2}}).Client
		stranger := &http.Client{Transport: peer.Transport.(signingTransport).RoundTripper}
		defer stranger.CloseIdleConnections()
		for _, test := range []struct {
			client *http.Client
			query  string
			want   int
		}{
			{stranger, "cluster=test&to=1", http.StatusForbidden},
			{peer, "cluster=other&to=1", http.StatusConflict},
			{peer, "cluster=test&to=3", http.StatusConflict},
		} {
			resp, err := test.client.Post("https://"+m.Addr+Path+"?"+test.query, "", strings.NewReader("junk"))
			c.must(err)
			resp.Body.Close()
			if resp.StatusCode != test.want {
				t.Errorf("%s got %s, want %d", test.query, resp.Status, test.want)
			}
		}
		c.commit("a")
	})
}

func TestNothingIsSentToAnotherNodeAtAMembersAddress(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		sent := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the request was sent") })
		server := &httptest.Server{Listener: c.listen(), Config: &http.Server{Handler: sent}}
		startTLS(server)
		defer server.Close()
		n := &Node{ctx: t.Context(), client: c.config(c.machines[0]).Client, identify: func(tls.ConnectionState) (uint64, bool) { return 3, true }}
		if err := n.stream(Member{ID: 2, Addr: server.Listener.Addr().String()}, replica.Envelope{}, nil); !errors.Is(err, errRefused) {
			t.Errorf("got %v", err)
		}
	})
}

func TestOversizedEnvelopeIsRefusedUnread(t *testing.T) {
	var buffer bytes.Buffer
	_, err := readEnvelope(strings.NewReader("\xff\xff\xff\xffand so on"), &buffer)
	if err == nil || !strings.Contains(err.Error(), "over the limit") || buffer.Cap() > 0 {
		t.Errorf("got %v, with %d bytes taken", err, buffer.Cap())
	}
}

func TestASnapshotOfHundredsOfMegabytesIsRead(t *testing.T) {
	const size = 600 << 20
	stream := bytes.NewReader(append(binary.LittleEndian.AppendUint32(nil, size), make([]byte, 1<<20)...))
	var buffer bytes.Buffer
	if _, err := readEnvelope(stream, &buffer); !errors.Is(err, io.EOF) || buffer.Len() != 1<<20 {
		t.Errorf("got %v after %d bytes, want it to read on to the stream's end", err, buffer.Len())
	}
}

func TestASnapshotOutlastsAReceiverThatStalls(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		var received replica.Envelope
		server := &httptest.Server{Listener: c.listen(), Config: &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			time.Sleep(3 * streamTimeout)
			var err error
			if received, err = readEnvelope(r.Body, new(bytes.Buffer)); err != nil {
				t.Error(err)
			}
		})}}
		startTLS(server)
		snapshot := &pb.Snapshot{Data: make([]byte, 8<<20)}
		n := &Node{ctx: t.Context(), client: c.config(c.machines[0]).Client}
		err := n.stream(Member{ID: 2, Addr: server.Listener.Addr().String()}, replica.Envelope{Message: &pb.Message{Snapshot: snapshot}}, nil)
		server.Close()
		if !errors.Is(err, io.EOF) || !proto.Equal(received.Message.GetSnapshot(), snapshot) {
			t.Errorf("the stream ended with %v", err)
		}
	})
}

func FuzzParseEnvelope(f *testing.F) {
	greeting := replica.Envelope{Header: replica.Header{From: 1, FromBoot: 7, Proven: true}, Addr: "a:1"}
	f.Add(greeting.Append(nil))
	greeting.Message = &pb.Message{Type: pb.MsgApp.Enum(), From: new(uint64(1)), Entries: entries(1, 2, 1)}
	f.Add(greeting.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		e, err := replica.ParseEnvelope(b)
		if err != nil {
			return
		}
		again, err := replica.ParseEnvelope(e.Append(nil))
		if err != nil || again.Header != e.Header || again.Addr != e.Addr || again.Sample != e.Sample || !proto.Equal(again.Message, e.Message) {
			t.Errorf("%+v came back as %+v, %v", e, again, err)
		}
	})
}
