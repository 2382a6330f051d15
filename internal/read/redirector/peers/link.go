package peers

import (
	"bytes"
	"context"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/harborline/slipway/internal/base/delay"
)

// Each peer makes an X25519 key at its start, and shows the public half at [PathIdentity]. Two peers derive a key from their halves
// and any secret that they share, and every message has an HMAC under that. With no secret, only its URL's certificate proves a peer.
const (
	PathIdentity = "/-/peer/identity"
	PathMessage  = "/-/peer/message"

	headerFrom = "Slipway-Peer"
	headerMAC  = "Slipway-Peer-Mac"

	maxMessage = 256 << 10
	maxAnswer  = 512 << 20 // for a copy of all the visits
	// copyRoom keeps a copy, which is several times its slots' size at both ends, from taking much memory.
	copyRoom   = 4 << 20
	copyWithin = 30 * time.Second
	// maxCalls bounds what piles up for a peer that is frozen.
	maxCalls = 1024
	// introduceEvery spaces the requests for an identity, which a stranger's message can cause.
	introduceEvery = 50 * time.Millisecond
)

var (
	errStranger  = errors.New("it doesn't have this redirector as a --peer, or has another --peer-secret or repository")
	errBacklog   = errors.New("too many calls to it are unanswered")
	errUnreached = errors.New("it has not answered yet")
)

type step string

const (
	stepRead  step = "read"
	stepWrite step = "write"
	stepRaise step = "raise" // only the floor
	stepCopy  step = "copy"
)

type message struct {
	Step   step   `json:"step"`
	Floor  uint64 `json:"floor,omitempty"`
	Record record `json:"record,omitzero"`
	// A copy is of the slots with keys above After, and ends once they have taken Room bytes, unless that is 0.
	After Key `json:"after,omitempty"`
	Room  int `json:"room,omitempty"`
	// Nonce keeps an old answer from passing for a new one.
	Nonce string `json:"nonce"`
}

type answer struct {
	Floor   uint64   `json:"floor"`
	Refused bool     `json:"refused,omitempty"`
	Record  record   `json:"record,omitzero"`
	All     []record `json:"all,omitempty"`
	// More says that a copy has run out of room.
	More bool `json:"more,omitempty"`
	// SeenAt is the URL at which the sender of the message was found. Behind a NAT it can't find itself there.
	SeenAt string `json:"seen_at,omitempty"`
}

// An identity is a public key, in hex.
type identity string

// links is the ways to all the peers.
type links struct {
	all        []*link
	client     *http.Client
	repository string
	secrets    [][]byte
	private    *ecdh.PrivateKey
	self       identity
	// open lasts until the group stops. Calls outlast the round that made them, so that the slower peers get every write too.
	open  context.Context
	close context.CancelFunc
}

type link struct {
	*links
	url          string
	peer         atomic.Pointer[acquaintance]
	leadsHere    atomic.Bool
	introducing  singleflight.Group
	introducedAt time.Time // only an introduction uses it
	calls        atomic.Int32
	lastErr      atomic.Pointer[error]
}

// An acquaintance is one run of a peer.
type acquaintance struct {
	identity identity
	url      string
	// keys has one for each secret, and taken is the place of the last that the peer took.
	keys  []pairKey
	taken atomic.Int32
}

type pairKey []byte

func newLinks(c Config) *links {
	private, _ := ecdh.X25519().GenerateKey(rand.Reader) // never fails
	ls := &links{client: c.HTTPClient, repository: c.Repository, secrets: c.Secrets, private: private, self: identity(hex.EncodeToString(private.PublicKey().Bytes()))}
	if len(ls.secrets) == 0 {
		ls.secrets = [][]byte{nil}
	}
	ls.open, ls.close = context.WithCancel(context.Background())
	for _, url := range c.URLs {
		url = strings.TrimRight(url, "/")
		if !slices.ContainsFunc(ls.all, func(l *link) bool { return l.url == url }) {
			l := &link{links: ls, url: url}
			l.lastErr.Store(&errUnreached)
			ls.all = append(ls.all, l)
		}
	}
	return ls
}

// others returns the links that aren't known to lead back here.
func (ls *links) others() []*link { return slices.DeleteFunc(slices.Clone(ls.all), (*link).isSelf) }

func (l *link) isSelf() bool { return l.leadsHere.Load() }

func (l *link) failure() error { return *l.lastErr.Load() }

type reply struct {
	answer answer
	from   identity
	err    error
}

// ask sends a message to each link. The channel gets one reply from each.
func (ls *links) ask(to []*link, m message) <-chan reply {
	replies := make(chan reply, len(to))
	for _, l := range to {
		go func() {
			var r reply
			r.answer, r.from, r.err = l.call(ls.open, m)
			replies <- r
		}()
	}
	return replies
}

func (l *link) call(ctx context.Context, m message) (a answer, from identity, err error) {
	defer func() { l.lastErr.Store(new(err)) }()
	defer l.calls.Add(-1)
	if l.calls.Add(1) > maxCalls {
		return a, "", errBacklog
	}
	patience := agreeWithin
	if m.Step == stepCopy {
		patience = copyWithin
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	peer := l.peer.Load()
	if peer != nil {
		if a, err = l.send(ctx, peer, m); !errors.Is(err, errStranger) {
			return a, peer.identity, err
		}
	}
	if peer, err = l.introduce(); err != nil { // it may have restarted
		return a, "", err
	}
	if l.isSelf() {
		return a, "", errors.New("it is this redirector")
	}
	a, err = l.send(ctx, peer, m)
	return a, peer.identity, err
}

// send tries each key in turn, while the peer knows none.
func (l *link) send(ctx context.Context, peer *acquaintance, m message) (a answer, err error) {
	first := int(peer.taken.Load())
	for i := range peer.keys {
		at := (first + i) % len(peer.keys)
		if a, err = l.sendUnder(ctx, peer.keys[at], m); !errors.Is(err, errStranger) {
			peer.taken.Store(int32(at))
			break
		}
	}
	return a, err
}

func (l *link) sendUnder(ctx context.Context, key pairKey, m message) (a answer, _ error) {
	m.Nonce = rand.Text()
	body, _ := json.Marshal(m) // fails only for a type that it can't write
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.url+PathMessage, bytes.NewReader(body))
	if err != nil {
		return a, err
	}
	mac := key.sign(string(l.self), body)
	request.Header.Set(headerFrom, string(l.self))
	request.Header.Set(headerMAC, mac)
	request.Header["Idempotency-Key"] = nil // so net/http sends it again if an idle connection has closed
	header, body, err := l.fetch(request, maxAnswer)
	if err != nil {
		return a, err
	}
	if !key.signed(mac, body, header) {
		return a, errors.New("its answer has the wrong signature")
	}
	err = json.Unmarshal(body, &a)
	for _, own := range l.all {
		if own.url == a.SeenAt && own != l {
			own.leadsHere.Store(true)
		}
	}
	return a, err
}

func (l *link) fetch(request *http.Request, limit int64) (http.Header, []byte, error) {
	response, err := l.client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		body, err := io.ReadAll(io.LimitReader(response.Body, limit))
		return response.Header, body, err
	case http.StatusForbidden:
		return nil, nil, errStranger
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 200))
	return nil, nil, fmt.Errorf("it answers %s %q", response.Status, bytes.TrimSpace(reason))
}

// introduce asks who is at the link's URL now.
func (l *link) introduce() (*acquaintance, error) {
	_, err, _ := l.introducing.Do("", func() (any, error) {
		delay.For(l.open, introduceEvery-time.Since(l.introducedAt))
		l.introducedAt = time.Now()
		ctx, cancel := context.WithTimeout(l.open, agreeWithin)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, l.url+PathIdentity, nil)
		if err != nil {
			return nil, err
		}
		_, body, err := l.fetch(request, 1024)
		if err != nil {
			return nil, err
		}
		return nil, l.meet(identity(bytes.TrimSpace(body)))
	})
	return l.peer.Load(), err
}

func (l *link) meet(id identity) error {
	raw, _ := hex.DecodeString(string(id)) // anything else has the wrong length
	public, err := ecdh.X25519().NewPublicKey(raw)
	if err != nil {
		return errors.New("it is not a redirector of release 0.8.0 or later")
	}
	shared, err := l.private.ECDH(public)
	if err != nil {
		return err
	}
	peer := &acquaintance{identity: id, url: l.url}
	for _, secret := range l.secrets {
		key := sha256.Sum256(slices.Concat(shared, []byte(l.repository), secret))
		peer.keys = append(peer.keys, key[:])
	}
	l.peer.Store(peer)
	if id == l.self {
		l.leadsHere.Store(true)
	}
	return nil
}

// sign returns the HMAC of a body. The context of a message is its sender, and that of an answer is the message's HMAC.
func (k pairKey) sign(context string, body []byte) string {
	mac := hmac.New(sha256.New, k)
	mac.Write([]byte(context + "\n"))
	mac.Write(body)
	return hex.EncodeToString(mac.Sum(nil))
}

func (k pairKey) signed(context string, body []byte, h http.Header) bool {
	return hmac.Equal([]byte(k.sign(context, body)), []byte(h.Get(headerMAC)))
}

// recognise returns the peer that has an identity. If none is known to, it asks them all who they are.
func (ls *links) recognise(id identity) *acquaintance {
	others := ls.others()
	for _, l := range others {
		if peer := l.peer.Load(); peer != nil && peer.identity == id {
			return peer
		}
	}
	met := make(chan *acquaintance, len(others))
	for _, l := range others {
		go func() {
			peer, _ := l.introduce() // one that fails is not the sender
			met <- peer
		}()
	}
	for range others {
		if peer := <-met; peer != nil && peer.identity == id && id != ls.self {
			return peer
		}
	}
	return nil
}

// ServeIdentity answers [PathIdentity].
func (g *Group) ServeIdentity(w http.ResponseWriter, _ *http.Request) {
	_, _ = fmt.Fprintln(w, g.links.self) // the caller has left
}

// ServeMessage answers [PathMessage].
func (g *Group) ServeMessage(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxMessage))
	from := r.Header.Get(headerFrom)
	peer := g.links.recognise(identity(from))
	at := -1
	if err == nil && peer != nil {
		at = slices.IndexFunc(peer.keys, func(key pairKey) bool { return key.signed(from, body, r.Header) })
	}
	if at < 0 {
		http.Error(w, "this is for the redirectors that --peer names", http.StatusForbidden)
		return
	}
	var m message
	var a answer
	if err = json.Unmarshal(body, &m); err == nil {
		a, err = g.vote(m)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	a.SeenAt = peer.url
	body, _ = json.Marshal(a) // fails only for a type that it can't write
	w.Header().Set(headerMAC, peer.keys[at].sign(r.Header.Get(headerMAC), body))
	_, _ = w.Write(body) // the caller has left
}
