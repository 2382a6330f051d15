package chaos

import (
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/cluster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/judge"
)

// breakOrigin runs episodes. Each starts with every member proven, which is what
// keeps the lost disks to a minority.
func (l *lane) breakOrigin() {
	episodes := []func(){l.loseMinority, l.loseMinority, l.loseMinority, l.loseMinority, l.loseMajority, l.churn, l.ambush, l.interruptUpload}
	if l.oneIn(2) {
		episodes = append(episodes, func() { l.damage(l.fragile) })
	}
	if l.oneIn(2) {
		episodes = append(episodes, l.replaceMember)
	}
	if l.Farm > 0 { // then it is every other episode
		episodes = append(episodes, slices.Repeat([]func(){l.interruptWave}, len(episodes))...)
	}
	if l.Stages { // every third
		episodes = append(episodes, slices.Repeat([]func(){l.interruptLanding}, len(episodes)/2)...)
	}
	if l.Uploads { // two in three
		episodes = append(episodes, slices.Repeat([]func(){l.interruptImport}, 2*len(episodes))...)
	}
	for l.awaitCatchUp(l.members...) && l.next(300*time.Millisecond) {
		pick(l, episodes)()
		l.awaitPublishing()
	}
}

func (l *lane) minority() int { return (len(l.members) - 1) / 2 }

// shuffled returns the members in a random order, with the leader first if asked.
func (l *lane) shuffled(leaderFirst bool) []*node {
	nodes := slices.Clone(l.members)
	l.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if leader, err := l.cluster.Leader(l.ctx); leaderFirst && err == nil {
		i := max(slices.IndexFunc(nodes, func(n *node) bool { return n.Server == leader }), 0)
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	return nodes
}

// strikeEach gives each node one of the faults, a moment apart, and returns what heals them.
func (l *lane) strikeEach(nodes []*node, kinds ...history.FaultKind) (healAll func()) {
	var heals []func()
	gap := pick(l, []time.Duration{time.Millisecond, 200 * time.Millisecond})
	for _, n := range nodes {
		heals = append(heals, l.strike(n, pick(l, kinds)))
		l.sleep(gap)
	}
	return func() {
		for _, i := range l.Perm(len(heals)) {
			heals[i]()
			l.sleep(gap)
		}
	}
}

// loseMinority lasts until publishing has resumed, and sometimes past the retention.
func (l *lane) loseMinority() {
	heal := l.strikeEach(l.shuffled(!l.oneIn(3))[:1+l.IntN(l.minority())], anyFault...)
	l.awaitPublishing()
	l.sleep(pick(l, []time.Duration{time.Second / 4, time.Second / 4, time.Second, 2 * retention}))
	heal()
}

// interruptUpload takes the leader away while it has part of an import.
func (l *lane) interruptUpload() {
	leader := l.shuffled(true)[0]
	l.await(3*time.Second, l.load.Uploading)
	heal := l.strike(leader, pick(l, anyFault))
	l.awaitPublishing()
	heal()
}

// interruptImport kills or freezes the leader or a follower, at any moment from an import's start to its acknowledgement.
func (l *lane) interruptImport() {
	victim := l.shuffled(true)[l.IntN(2)]
	share := l.Float64()
	if !l.await(2*judge.PublishLimit, func() bool { return l.load.ImportJustPassed(share) }) {
		return
	}
	heal := l.strike(victim, pick(l, []history.FaultKind{history.Kill, history.Pause}))
	l.await(2*judge.PublishLimit, func() bool { return !l.load.Importing() })
	l.awaitPublishing()
	heal()
}

// interruptWave takes the leader away while it commits a wave of the farm's publishes.
func (l *lane) interruptWave() { l.interruptCommit(l.load.MidWave, 150*time.Millisecond) }

// interruptLanding takes it away while a stage lands.
func (l *lane) interruptLanding() { l.interruptCommit(l.load.Landing, 40*time.Millisecond) }

// interruptCommit strikes the leader, most often by a kill, soon after a commit is seen to be under way.
func (l *lane) interruptCommit(underWay func() bool, soon time.Duration) {
	leader := l.shuffled(true)[0]
	l.await(3*time.Second, underWay)
	l.sleep(pick(l, []time.Duration{time.Millisecond, soon}))
	heal := l.strike(leader, pick(l, []history.FaultKind{history.Kill, pick(l, anyFault)}))
	l.awaitPublishing()
	heal()
}

// loseMajority takes up to all the members, of which a minority may lose their disks.
func (l *lane) loseMajority() {
	nodes := l.shuffled(l.oneIn(2))
	minority := l.minority()
	kinds := pick(l, [][]history.FaultKind{outages, outages, {history.Reboot}})
	healFirst := l.strikeEach(nodes[:minority], anyFault...)
	healRest := l.strikeEach(nodes[minority:][:1+l.IntN(len(nodes)-minority)], kinds...)
	l.sleep(2 * time.Second)
	heals := []func(){healFirst, healRest}
	for _, i := range l.Perm(2) {
		heals[i]()
		l.sleep(time.Second)
	}
}

// churn strikes one node after another, with no time to recover.
func (l *lane) churn() {
	for range 2 + l.IntN(4) {
		heal := l.strike(l.shuffled(true)[0], pick(l, outages))
		l.sleep(300 * time.Millisecond)
		heal()
		l.sleep(300 * time.Millisecond)
	}
}

// ambush is the sequence that makes stock Raft lose acknowledged entries. A
// minority falls behind. Then all of the others go, but for one that forgets, and
// those that remain have time to elect one of themselves.
func (l *lane) ambush() {
	nodes := l.shuffled(true)
	current := nodes[:len(nodes)-l.minority()]
	laggards := nodes[len(nodes)-l.minority():]
	healLaggards := l.strikeEach(laggards, history.Kill, history.Kill, history.Cut)
	behind := l.load.Acked() + 2
	l.await(5*time.Second, func() bool { return l.load.Acked() >= behind })
	i := l.IntN(len(current))
	forgetful := current[i]
	healRest := l.strikeEach(slices.Delete(current, i, i+1), history.Kill, history.Kill, history.Isolate)
	l.strike(forgetful, pick(l, losses))()
	healLaggards()
	l.await(3500*time.Millisecond, func() bool { return false })
	healRest()
}

// replaceMember adds the spare node and then removes another, once in a run.
func (l *lane) replaceMember() {
	if slices.Contains(l.members, l.spare) {
		return
	}
	if !l.administer("member", "add", address(l.spare), "-o", l.spareConfig) {
		return
	}
	l.check(l.spare, l.spare.Start())
	l.recorder.Fault(history.Fault{Span: history.Span{End: l.recorder.Now()}, Kind: history.Join, Server: l.spare.URL})
	if l.oneIn(2) {
		l.strike(l.shuffled(true)[0], history.Kill)()
	}
	leaving := l.shuffled(l.oneIn(2))[0]
	l.members = append(l.members, l.spare)
	if !l.await(settle, l.allHealthy) {
		l.recorder.Incident("the members weren't all healthy %v after %s was added", settle, l.spare.Name)
		return
	}
	l.recorder.Fault(history.Fault{Span: history.Span{Start: l.recorder.Now(), End: history.Never}, Kind: history.Retire, Server: leaving.URL})
	if !l.administer("member", "remove", address(leaving), "--keep-online-key") {
		return
	}
	l.members = slices.DeleteFunc(l.members, func(n *node) bool { return n == leaving })
	if leaving == l.fragile {
		l.fragile = l.spare
	}
	if l.oneIn(2) { // otherwise it is left running, as an operator might
		leaving.Kill()
	}
}

// allHealthy reports whether the leader counts every member towards a quorum.
func (l *lane) allHealthy() bool {
	leader, err := l.cluster.Leader(l.ctx)
	if err != nil {
		return false
	}
	return len(slices.DeleteFunc(leader.Members(l.ctx), func(m cluster.Member) bool { return !m.Healthy })) == len(l.members)
}

func address(n *node) string { return strings.TrimPrefix(n.URL, "http://") }
