package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// surveyTimeout is how long one server has for one answer.
	surveyTimeout = 8 * time.Second
	// A server that says that it is busy is asked surveyTries times.
	surveyTries = 4
	surveyPause = 500 * time.Millisecond

	serversAtOnce = 128
)

// A survey learns what every server that can be found has: key lists, takedowns, logs and
// roots. It believes nothing that doesn't verify, and takes no failure for an absence.
type survey struct {
	self    string   // the recovered node's address
	origins []string // the origin's URLs, for [wire.Guard]
	nodes   *nodeClient
	origin.Decisions

	mu      sync.Mutex
	chain   *trust.Chain // as far as any server has announced it
	servers map[string]*server
	roots   map[uint64][]trust.SignedRoot  // by version; several only after a fork
	retired map[object.ID]trust.SignedRoot // by ID; those that lie beyond their keys' ranges
	orders  map[object.ID]trust.Takedowns  // by the hash of their note
	// usesNames says that some root has had [trust.Names].
	usesNames bool
	// askedAgain counts, by version, the servers that might have given those.
	askedAgain map[uint64]int
}

// A server is an origin node or a mirror, and what it has said.
type server struct {
	*wire.Client
	http    *http.Client
	address string // of an origin node; empty for a mirror
	named   bool   // by --mirror

	asked    bool
	news     wire.Announcement
	list     trust.MirrorList
	fence    []byte // the key list of a recovery that left it behind, not yet verified
	err      error  // why it wasn't heard in full
	log      *consensus.Log
	shown    origin.Shown
	logErr   error
	unlisted []uint64 // versions that it may hold, and whose roots it failed to give
	listErr  error
	shared   uint64         // see findFork
	untold   bool           // it didn't confirm the fence
	clock    *time.Duration // how far its clock is ahead of this machine's; nil if it gave none
}

func newSurvey(self string, origins []string, nodes *nodeClient, decisions origin.Decisions, chain *trust.Chain) *survey {
	return &survey{
		self: self, origins: origins, nodes: nodes, Decisions: decisions, chain: chain,
		servers: map[string]*server{}, roots: map[uint64][]trust.SignedRoot{}, orders: map[object.ID]trust.Takedowns{},
		askedAgain: map[uint64]int{},
		retired:    map[object.ID]trust.SignedRoot{},
	}
}

func (s *survey) close() {
	for _, server := range s.servers {
		server.http.CloseIdleConnections()
	}
}

// add returns the server at url, which is reached under guard if it is new.
func (s *survey) add(url string, guard wire.Guard) *server {
	url = strings.TrimRight(url, "/")
	if s.servers[url] == nil {
		guard.Origins = s.origins
		client := guard.Client()
		s.servers[url] = &server{Client: wire.NewClient(url, client), http: client}
	}
	return s.servers[url]
}

// addNodes adds origin nodes, which are reached as they reach each other.
func (s *survey) addNodes(addresses ...string) {
	for _, address := range addresses {
		url := "http://" + address
		s.add(url, wire.Guard{Trusted: []string{url}, Direct: true}).address = address
	}
}

func (s *survey) addMembers(log consensus.Log) {
	for _, m := range log.Members {
		s.addNodes(peer.ToPublic(m).Address)
	}
}

func (s *survey) addListed(list trust.MirrorList) {
	for _, url := range list.Origins {
		s.addNodes(strings.TrimPrefix(url, "http://"))
	}
	for _, m := range list.Mirrors {
		s.add(m.URL, wire.Guard{})
	}
}

// all returns the servers in the order of their URLs.
func (s *survey) all() []*server {
	return slices.SortedFunc(maps.Values(s.servers), func(a, b *server) int { return cmp.Compare(a.String(), b.String()) })
}

// eachOf calls ask for all the servers at once.
func eachOf(servers []*server, ask func(*server)) {
	var group errgroup.Group
	group.SetLimit(serversAtOnce)
	for _, server := range servers {
		group.Go(func() error { ask(server); return nil })
	}
	_ = group.Wait() // none fails
}

// discover asks the servers, and then any others that their lists and logs name.
func (s *survey) discover(ctx context.Context) error {
	lacksLog := func(server *server) bool {
		return server.address != "" && server.log == nil && server.logErr == nil && !s.mayBeThiefs(server.address)
	}
	for {
		round := slices.DeleteFunc(s.all(), func(server *server) bool { return server.asked && !lacksLog(server) })
		if len(round) == 0 {
			return ctx.Err()
		}
		eachOf(round, func(server *server) {
			var copying sync.WaitGroup
			defer copying.Wait()
			if lacksLog(server) {
				copying.Go(func() { s.takeLog(ctx, server) })
			}
			if !server.asked {
				server.asked = true
				server.err = s.query(ctx, server)
			}
		})
		for _, server := range round {
			s.addListed(server.list)
			if server.log != nil {
				s.addMembers(*server.log)
			}
		}
	}
}

// takeLog reads an origin node's log, and the notes that it keeps outside that.
func (s *survey) takeLog(ctx context.Context, server *server) {
	if server.log, server.logErr = s.nodes.copyLog(ctx, server.address); server.logErr == nil {
		server.shown, server.logErr = s.nodes.shown(ctx, server.address)
	}
}

// patiently makes a request, and makes it again while the server is busy.
func patiently[T any](ctx context.Context, request func(context.Context) (T, error)) (T, error) {
	for try := 1; ; try++ {
		limited, cancel := context.WithTimeout(ctx, surveyTimeout)
		reply, err := request(limited)
		cancel()
		if errors.Is(err, context.DeadlineExceeded) {
			err = fmt.Errorf("no answer within %v", surveyTimeout)
		}
		if !errors.Is(err, wire.ErrBusy) || try == surveyTries || !delay.For(ctx, surveyPause) {
			return reply, err
		}
	}
}

// query takes a server's key lists, newest root, mirror list and takedowns.
func (s *survey) query(ctx context.Context, server *server) (err error) {
	server.news, err = patiently(ctx, func(ctx context.Context) (wire.Announcement, error) {
		return server.Watch(ctx, wire.Watch{Wait: time.Millisecond})
	})
	if err != nil {
		return err
	}
	server.readClock(ctx)
	chain, err := s.takeKeyLists(ctx, server)
	if err != nil {
		return err
	}
	var failures []error
	if server.address != "" {
		failures = append(failures, server.takeFence(ctx))
	}
	if len(server.news.Root) > 0 && !s.mayBeForged(server, server.news.Root) {
		failures = append(failures, s.addRoot(chain, server.news.Root))
	}
	if !server.news.MirrorsAt.IsZero() {
		note, err := patiently(ctx, server.Mirrors)
		if err == nil {
			server.list, err = chain.OpenMirrors(note)
		}
		failures = append(failures, err)
	}
	if server.news.Takedowns > 0 {
		failures = append(failures, s.takeOrders(ctx, server, chain))
	}
	return cmp.Or(failures...)
}

// takeFence asks an origin node for a recovery that it has heard of, and that is in none of its lists.
func (server *server) takeFence(ctx context.Context) (err error) {
	server.fence, err = patiently(ctx, func(ctx context.Context) ([]byte, error) { return server.KeyListOrFence(ctx, server.news.KeySeq+1) })
	if errors.Is(err, fail.ErrNotFound) {
		return nil
	}
	return err
}

// readClock notes the Date of a reply. The survey can do without it.
func (server *server) readClock(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, server.String()+wire.PathHead, nil)
	if err != nil {
		return
	}
	reply, err := server.http.Do(request)
	if err != nil {
		return
	}
	defer reply.Body.Close()
	if date, err := http.ParseTime(reply.Header.Get("Date")); err == nil {
		server.clock = new(time.Until(date))
	}
}

// takeKeyLists extends the survey's chain by the server's, and returns the latter.
func (s *survey) takeKeyLists(ctx context.Context, server *server) (*trust.Chain, error) {
	for {
		s.mu.Lock()
		chain := s.chain
		s.mu.Unlock()
		if chain.Seq() >= server.news.KeySeq {
			return chain.Through(server.news.KeySeq), nil
		}
		note, err := patiently(ctx, func(ctx context.Context) ([]byte, error) { return server.KeyList(ctx, chain.Seq()+1) })
		if err != nil {
			return nil, err
		}
		longer, err := chain.Extend(note)
		if err != nil {
			return nil, err
		}
		s.mu.Lock()
		if longer.Seq() > s.chain.Seq() {
			s.chain = longer
		}
		s.mu.Unlock()
	}
}

func (s *survey) takeOrders(ctx context.Context, server *server, chain *trust.Chain) error {
	note, err := patiently(ctx, server.Takedowns)
	if err != nil {
		return err
	}
	// A server keeps a retired key's orders until the new key's arrive.
	orders, err := chain.Through(server.news.Takedowns >> 32).OpenTakedowns(note)
	if err != nil {
		return fmt.Errorf("its takedowns: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.orders[object.Sum(orders.Note)] = orders.Takedowns
	return nil
}

// addRoot sets aside a root that its key was no longer allowed to sign.
func (s *survey) addRoot(chain *trust.Chain, note []byte) error {
	root, err := chain.OpenRoot(note)
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, trust.ErrAbandoned) || errors.Is(err, trust.ErrRetiredKey) {
		root, err = trust.ParseRoot(note)
		s.retired[root.ID()] = root
		return err
	}
	if err != nil {
		return err
	}
	s.usesNames = s.usesNames || hasNames(root)
	known := s.roots[root.Version]
	switch i := slices.IndexFunc(known, func(other trust.SignedRoot) bool { return other.Root == root.Root }); {
	case i < 0:
		s.roots[root.Version] = append(known, root)
	case len(root.Note) > len(known[i].Note): // the other server dropped its names
		known[i] = root
	}
	return nil
}

// survivors returns the origin nodes' logs. Those of the latest recovery's cluster
// count, which is a later one than this disk's if that is old enough.
func (s *survey) survivors(disk origin.Disk) consensus.Survivors {
	var old consensus.Survivors
	if !disk.Log.Empty() {
		old.Cluster = disk.Log.Cluster
	}
	latest := disk.Chain.Latest().Epoch()
	for _, server := range s.all() {
		if server.log == nil || server.log.Empty() {
			continue
		}
		old.Logs = append(old.Logs, *server.log)
		if epoch := s.epochOf(server); epoch > latest || old.Cluster == "" {
			latest = epoch
			old.Cluster = server.log.Cluster
		}
	}
	return old
}

func (s *survey) epochOf(server *server) uint64 {
	return s.chain.Through(max(1, server.news.KeySeq)).Latest().Epoch()
}

// unheard returns the servers that may hold something which they haven't given.
func (s *survey) unheard() (missing []origin.Missing) {
	for _, server := range s.all() {
		name := server.String()
		failure := server.err
		if slices.ContainsFunc(server.unlisted, func(version uint64) bool { return len(s.roots[version]) == 0 }) {
			failure = server.listErr
		}
		answered := server.news.KeySeq > 0
		switch {
		case server.address == s.self && !answered:
		case server.address != "" && (failure != nil || server.logErr != nil):
			why := fmt.Sprintf("origin node %s may have later versions: %v", server.address, cmp.Or(server.logErr, failure))
			missing = append(missing, origin.Missing{Name: server.address, Why: why})
		case failure != nil:
			if !answered && !server.named {
				name = origin.SilentMirrors
			}
			missing = append(missing, origin.Missing{Name: name, Why: fmt.Sprintf("mirror %s may have later versions or takedowns: %v", server, failure)})
		}
	}
	return missing
}

// unknownAddress says so if the mirrors would look for the origin only at other addresses.
func (s *survey) unknownAddress() []origin.Missing {
	var known []string
	for _, server := range s.all() {
		if server.address == "" {
			known = append(known, server.list.Origins...)
		}
	}
	known = slices.DeleteFunc(known, func(url string) bool { return s.mayBeThiefs(strings.TrimPrefix(url, "http://")) })
	if len(known) == 0 || slices.Contains(known, "http://"+s.self) {
		return nil
	}
	slices.Sort(known)
	why := fmt.Sprintf("no mirror knows this node's address, so none would find the recovered origin until it is given a new repo.toml: "+
		"recover at one of %s, with that member's config", strings.Join(slices.Compact(known), ", "))
	return []origin.Missing{{Name: origin.KnownAddress, Why: why}}
}
