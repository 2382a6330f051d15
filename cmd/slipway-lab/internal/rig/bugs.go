package rig

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
)

// bugs are mistakes that the fault runner must catch.
var bugs = map[string][]edit{
	// A leader answers a publish at once, and replicates it 200 ms later.
	"acknowledge-early": {{"origin/grouplog.go", "return l.gateway.append(l.replica.pace(command))\n}", `
			command = l.replica.pace(command)
			replicating <- struct{}{}
			snapshot, _ := l.replica.Snapshot()
			guess, _ := state.Restore(l.replica.first, snapshot)
			result, lag := guess.Apply(command), time.Duration(0)
			if guess.Head().Version > l.replica.head().Version {
				lag = 200 * time.Millisecond
			}
			time.AfterFunc(lag, func() { l.gateway.propose(command); <-replicating })
			return func() state.Result { return result }
		}

		var replicating = make(chan struct{}, 1)`},
		{"origin/grouplog.go", "import (", `import ("time"`},
	},
	// Every node believes its disk, as in stock Raft.
	"vote-while-unproven": {{"origin/consensus/replica/proof.go", "p := proof{", "evidence.Marked = true\np := proof{"}},
	// A server offers a version as soon as it hears of it.
	"switch-early": {{"serve/notes.go", "fmt.Appendln(nil, root.Version)", "fmt.Appendln(nil, n.board.State().Newest.Version)"}},
	// A client doesn't find the highest version that it has seen.
	"forget-the-floor": {{"read/session/floor.go", "os.ReadDir(f.dir)", `os.ReadDir(f.dir + "-lost")`}},
	// A version gets half of its retention.
	"expire-early": {{"store/retention/ledger.go", "t.Deadline = sum(l.Now, t.Period)", "t.Deadline = sum(l.Now, t.Period/2)"}},
	// Reads hold a version for as long as they keep coming.
	"hold-for-ever": {{"store/retention/ledger.go", "sum(t.Deadline, t.Period)", "sum(t.Deadline, 2000*t.Period)"}},
	// A mirror counts retention on the wall clock.
	"trust-the-clock": {{"mirror/expirer.go", "retention.Counted(time.Since(start), every)", "time.Now().Round(0).Sub(start)"}},
	// A server caches folders by their path alone.
	"mix-versions": {{"serve/content.go", "tree.Root[:]...), path...)", "tree.Root[:0]...), path...)"}},
	// A server finds every copy current.
	"never-modified": {{"serve/reply.go", `weighConditions(conditions, h.Get("Etag"), modified)`,
		`weighConditions(http.Header{"If-None-Match": {"*"}}, h.Get("Etag"), modified)`}},
	// A small file's zstd frame is sent without its last byte.
	"cut-the-frame": {{"serve/file.go", `Type"], frame)`, `Type"], frame[:len(frame)-1])`}},
	// An object that comes from another server isn't hashed.
	"trust-the-relay": {{"format/object/object.go", "Sum(plain) != r.ID", "false"}},
	// Nothing that is read from a pack is checked.
	"trust-the-disk": {
		{"store/pack/pack.go", " || binary.LittleEndian.Uint32(rest) != disk.Checksum(b[:end])^p.mask()", ""},
		{"format/object/object.go", "Sum(plain) != r.ID", "false"},
	},
	// A mirror rebuilds wrong bytes from a patch, under the right name.
	"trust-the-patch": {{"transfer/patch/follower.go", "return w.Put(compressor.Compress(o))", "o.Plain[0] ^= 1\no = compressor.Compress(o)\no.CRC = o.Checksum()\nreturn w.Put(o)"}},
	// A server neither refuses nor erases what is taken down.
	"ignore-takedowns": {{"transfer/bulletin/takedowns.go", "		s.Takedowns = orders\n", "		s.Takedowns.Serial = orders.Serial\n"}},
	// An unpinned connection always reads the newest version.
	"forget-the-visit": {{"serve/unpinned.go", "version := v.version", "version := newest.Version"}},
	// The origin doesn't remember a publish's --id.
	"forget-the-id": {{"origin/state/requests.go", "range nameKeys(by, name, shared) {", "range nameKeys(by, \"\", shared) {"}},
	// The last writer wins.
	"ignore-conflicts": {{"format/manifest/apply.go", "return held.Same(expected) &&", "return true || held.Same(expected) &&"}},
	// A node gives its own head as the origin's.
	"read-stale": {{"origin/gateway.go", "g.raft.ReadBarrier(ctx); err != nil", "ctx.Err(); err != nil"}},
	// A landing ends the revisions after its own, too.
	"drop-later-revisions": {{"origin/state/stages.go", "stage.Revisions[l.Count:]", "nil"}},
	// A revoked key's changes land.
	"land-revoked": {{"origin/state/stages.go", "len(revoked) > 0 {", "len(revoked) > 9 {"}},
	// A recovery brings back the revisions that have landed or been dropped since the backup.
	"forget-endings": {{"operate/recovery/plan/stages.go", "return ended || kept[hash]", "return ended && kept[hash] || kept[hash]"}},
	// It takes no stage from a backup whose key has retired.
	"doubt-old-backups": {{"operate/recovery/plan/stages.go", "return a.Unmirrored == nil ||", "return a.Unmirrored == nil || !d.believes(a) ||"}},
	// It lets the stages spread and land as before.
	"resume-stages": {{"origin/state/restoredstages.go", "stage.Suspended, stage.Spreading = true, false", ""}},
	// An origin node gives any object that it has.
	"break-embargo": {{"store/private.go", "found.Exists() && !found.Private", "found.Exists()"}},
	// A tag can be moved.
	"move-tags": {{"origin/state/tags.go", "earlier, taken := s.checkpoint.Tag(name)", `earlier, taken := s.checkpoint.Tag("")`}},
	// Nobody looks for what an index names.
	"skip-the-index-check": {{"origin/commit/indexes.go", "step.CheckNames(ctx); err", "ctx.Err(); err"}},
	// A write-once path takes other bytes.
	"rewrite-once": {{"origin/commit/immutable.go", "func refuseRewrite(err error) error {", "func refuseRewrite(err error) error {\nerr = nil"}},
	// An add-only key may replace files.
	"ignore-add-only": {{"origin/commit/addonly.go", "control.MayChange", "control.MayAdd"}},
	// A redirector gives each request the newest version.
	"end-every-visit": {{"read/redirector/visit/visit.go", "v = Visit{Version: max(offer.Version, v.Version), Last: now}", "}\n{\nv = Visit{Version: max(offer.Version, v.Version), Last: now}"}},
	// Followers that have lost their leader wait 6 s before they stand.
	"elect-slowly": {{"origin/consensus/replica/election.go", "r.drain()\n\t\tr.election.due = r.soon()", "r.drain()\n\t\tr.election.due = r.soon() + 60"}},
}

// Bugs lists the bugs that can be planted.
func Bugs() []string { return slices.Sorted(maps.Keys(bugs)) }

func plant(checkout, bug string) (edits []edit, _ error) {
	if bugs[bug] == nil {
		return nil, fmt.Errorf("there is no bug %q; there are %q", bug, Bugs())
	}
	checkout, err := filepath.Abs(checkout)
	for _, e := range bugs[bug] {
		edits = append(edits, edit{filepath.Join(checkout, "internal", e.file), e.old, e.new})
	}
	return edits, err
}
