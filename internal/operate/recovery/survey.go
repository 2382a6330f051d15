package recovery

import (
	"bytes"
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

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// surveyTimeout is how long one server has for one answer.
	surveyTimeout = 8 * time.Second
	// A server that says that it is busy is asked surveyTries times.
	surveyTries = 4
	surveyPause = 500 * time.Millisecond

	serversAtOnce = 128
)

// A survey learns what every server that can be found has: key lists, checkpoints, logs and
// roots. It believes nothing that doesn't verify, and takes no failure for an absence.
type survey struct {
	self    string   // the recovered node's address
	origins []string // the origin's URLs, for [wire.Guard]
	nodes   *nodeClient
	plan.Choices
	downloads chan struct{} // holds a token for each checkpoint on its way

	mu      sync.Mutex
	chain   *trust.Chain // as far as any server has announced it
	servers map[string]*server
	roots   map[uint64][]trust.SignedRoot // by version; several only after a fork
	// listedBy has, for each version that a listing found, the server that gave its root.
	listedBy map[uint64]rootSource
	// retired are the roots that lie beyond their keys' ranges.
	retired []trust.SignedRoot
	// rootless are the versions that a source lists, and has no root of.
	rootless []uint64
	accounts map[accountID]plan.Account
	// fleet has the backups' records of the mirrors.
	fleet fleet.Records
}

// A server is an origin node or a mirror, and what it has said.
type server struct {
	*wire.Client
	http    *http.Client
	address string // of an origin node; empty for a mirror
	named   bool   // by --mirror
	// listedAs are the names that mirror lists give it.
	listedAs map[string]bool

	asked      bool
	news       wire.Announcement
	list       trust.MirrorList
	fence      []byte // the key list of a recovery that it is no part of, not yet verified
	err        error  // why it wasn't heard in full
	log        *consensus.Log
	lossProofs origin.LossProofs
	logErr     error
	unlisted   []uint64 // versions that it may hold, and whose roots it failed to give
	listErr    error
	working    bool           // it can still acknowledge publishes
	stranger   bool           // see markStrangers
	watched    bool           // it answered at the end of the watch
	untold     bool           // it didn't confirm the fence
	clock      *time.Duration // how far its clock is ahead of this machine's; nil if it gave none
}

func (server *server) answered() bool { return server.news.KeySeq > 0 }

// name is how --without names the server.
func (server *server) name() string { return cmp.Or(server.address, server.String()) }

// newSurvey starts from the servers that the command, the files and the data folder name.
func (r *run) newSurvey() (*survey, error) {
	nodes, err := newNodeClient(r.node, r.repo.Authority, r.rootKey.Signer)
	if err != nil {
		return nil, err
	}
	s := &survey{
		self: r.node.Address(), origins: config.Repo{Origins: r.origins()}.OriginURLs(), nodes: nodes, Choices: r.Choices, chain: r.folder.Board.Chain(),
		servers: map[string]*server{}, roots: map[uint64][]trust.SignedRoot{}, accounts: map[accountID]plan.Account{},
		listedBy: map[uint64]rootSource{}, downloads: make(chan struct{}, checkpointsAtOnce), fleet: fleet.Records{},
	}
	s.addNodes(r.origins()...)
	for _, url := range r.Mirrors {
		s.add(url, wire.Guard{Trusted: []string{url}}).named = true
	}
	for _, url := range slices.Concat(r.repo.Mirrors, r.node.Repo.Mirrors) {
		s.add(url, wire.Guard{Trusted: wire.Literal([]string{url}), Direct: true})
	}
	s.addListed(r.folder.Board.State().Mirrors)
	s.addMembers(r.folder.Log)
	return s, nil
}

// disregards reports whether a server is not to be asked at all, since it may be the thief's.
func (s *survey) disregards(server *server) bool {
	address := strings.TrimPrefix(server.String(), "http://") // it may not be known as an origin node yet
	return s.Stolen && (slices.Contains(s.Without, server.String()) || slices.Contains(s.Without, address))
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
		s.servers[url] = &server{Client: wire.NewClient(url, client), http: client, listedAs: map[string]bool{}}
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

// addCheckpointMembers adds those of the newest checkpoint. An older one's may have been removed.
func (s *survey) addCheckpointMembers() {
	var newest plan.Account
	for _, account := range s.accounts {
		if account.Seq > 0 && account.After(newest.Position) {
			newest = account
		}
	}
	for _, m := range newest.Cluster.Members {
		s.addNodes(m.Address)
	}
}

func (s *survey) addListed(list trust.MirrorList) {
	for _, url := range list.Origins {
		s.addNodes(strings.TrimPrefix(url, "http://"))
	}
	for _, m := range list.Mirrors {
		s.add(m.URL, wire.Guard{}).listedAs[m.Name] = true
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

// meet finds and asks every server.
func (s *survey) meet(ctx context.Context) error {
	if err := s.discover(ctx); err != nil {
		return err
	}
	answered := slices.DeleteFunc(s.originNodes(), func(node *server) bool { return !node.answered() })
	s.findWorking(ctx, answered)
	// A leader that had only just lost its majority went on adding to its log until now.
	for _, node := range answered {
		if node.log != nil && !node.working {
			node.log, node.logErr = nil, nil
		}
	}
	return s.discover(ctx)
}

// discover asks the servers, and then any others that their lists and logs name.
func (s *survey) discover(ctx context.Context) error {
	lacksLog := func(server *server) bool {
		return server.address != "" && server.log == nil && server.logErr == nil
	}
	for {
		s.addCheckpointMembers()
		round := slices.DeleteFunc(s.all(), func(server *server) bool { return s.disregards(server) || (server.asked && !lacksLog(server)) })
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
		server.lossProofs, server.logErr = s.nodes.lossProofs(ctx, server.address)
	}
}

// patiently makes a request, and makes it again while the server is busy.
func patiently[T any](ctx context.Context, request func(context.Context) (T, error)) (T, error) {
	return patientlyWithin(ctx, surveyTimeout, request)
}

func patientlyWithin[T any](ctx context.Context, timeout time.Duration, request func(context.Context) (T, error)) (T, error) {
	for try := 1; ; try++ {
		limited, cancel := context.WithTimeout(ctx, timeout)
		reply, err := request(limited)
		cancel()
		if errors.Is(err, context.DeadlineExceeded) {
			err = fmt.Errorf("no answer within %v", timeout)
		}
		if !errors.Is(err, wire.ErrBusy) || try == surveyTries || !delay.For(ctx, surveyPause) {
			return reply, err
		}
	}
}

func (server *server) announcement(ctx context.Context) (wire.Announcement, error) {
	return patiently(ctx, func(ctx context.Context) (wire.Announcement, error) {
		return server.Watch(ctx, wire.Watch{Wait: time.Millisecond})
	})
}

// query takes a server's key lists, newest root, mirror list and takedowns.
func (s *survey) query(ctx context.Context, server *server) (err error) {
	if server.news, err = server.announcement(ctx); err != nil {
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
	} else {
		_ = server.takeFence(ctx) // the node of that recovery, if it ran, knows better
	}
	if len(server.news.Root) > 0 {
		failures = append(failures, s.addRoot(chain, server.news.Root))
	}
	if !server.news.MirrorsAt.IsZero() {
		note, err := patiently(ctx, server.Mirrors)
		if err == nil {
			server.list, err = chain.OpenMirrors(note)
		}
		failures = append(failures, err)
	}
	if server.news.Checkpoint.Seq > 0 {
		failures = append(failures, s.takeCheckpoints(ctx, server, chain))
	}
	if server.news.Takedowns > 0 {
		failures = append(failures, s.takeOrders(ctx, server, chain))
	}
	return cmp.Or(failures...)
}

// takeFence asks a server for a recovery that it has heard of, and that is in none of its lists.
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
	account, err := plan.OpenOrders(chain, note)
	if err != nil {
		return fmt.Errorf("its takedowns: %w", err)
	}
	s.addAccount(account)
	return nil
}

// addRoot sets aside a root that its key was no longer allowed to sign.
func (s *survey) addRoot(chain *trust.Chain, note []byte) error {
	root, err := chain.OpenRoot(note)
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, trust.ErrAbandoned) || errors.Is(err, trust.ErrRetiredKey) {
		root, err = trust.ParseRoot(note)
		s.retired = append(s.retired, root)
		return err
	}
	if err != nil {
		return err
	}
	if known := s.roots[root.Version]; !slices.ContainsFunc(known, func(other trust.SignedRoot) bool { return bytes.Equal(other.Note, root.Note) }) {
		s.roots[root.Version] = append(known, root)
	}
	return nil
}

// report returns how far each server was heard.
func (s *survey) report() (servers []plan.Server) {
	for _, server := range s.all() {
		if s.disregards(server) || (server.address == s.self && !server.answered() && !server.working) {
			continue
		}
		failure := cmp.Or(server.logErr, server.err)
		if slices.ContainsFunc(server.unlisted, func(version uint64) bool { return len(s.roots[version]) == 0 }) {
			failure = cmp.Or(failure, server.listErr)
		}
		servers = append(servers, plan.Server{
			Name: server.name(), Origin: server.address != "", Named: server.named, Answered: server.answered(),
			Err: failure, Whole: server.news.Whole, Working: server.working, Stranger: server.stranger, Clock: server.clock,
		})
	}
	return servers
}

// otherAddresses returns where the mirrors look for the origin, unless they know this node.
func (s *survey) otherAddresses() (known []string) {
	for _, server := range s.all() {
		for _, url := range server.list.Origins {
			if server.address == "" {
				known = append(known, strings.TrimPrefix(url, "http://"))
			}
		}
	}
	if slices.Contains(known, s.self) {
		return nil
	}
	slices.Sort(known)
	return slices.Compact(known)
}

// sources returns where objects can be had, the best first.
func (s *survey) sources(local []Source) (sources []fetch.Source) {
	for _, source := range local {
		sources = append(sources, source)
	}
	servers := s.all()
	slices.SortStableFunc(servers, func(a, b *server) int { return cmp.Compare(b.news.Whole, a.news.Whole) })
	for _, server := range servers {
		if server.answered() {
			sources = append(sources, s.sourceOf(server))
		}
	}
	return sources
}

func (s *survey) sourceOf(server *server) fetch.Source {
	if server.log != nil { // so it takes this node for a member
		return s.nodes.reader(server.address)
	}
	return server.Client
}

// markUnheard adds to a report the failures of servers as sources. Only a refusal shows that one lacks an object.
func (s *survey) markUnheard(report []plan.Server, failures map[string]error) {
	for _, server := range s.all() {
		if i := slices.IndexFunc(report, func(r plan.Server) bool { return r.Name == server.name() }); i >= 0 && server.answered() {
			report[i].Err = cmp.Or(report[i].Err, failures[s.sourceOf(server).String()])
		}
	}
}
