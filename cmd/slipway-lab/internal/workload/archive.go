package workload

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

const (
	archiveDir = "apt"
	noticePath = archiveDir + "/NOTICE"
	// listed is how many packages the list names.
	listed = 6
)

// An archive is an apt repository with write-once packages, which only jobs' keys change.
type archive struct {
	keys map[history.KeyKind][]string // files

	mu   sync.Mutex
	sent []string // every package that anyone has tried to publish
}

// startArchive makes the archive, and sets its publishers going. They race, so that any of them may have to be refused.
func (w *Workload) startArchive(ctx context.Context) error {
	a := w.actor("founder of the archive")
	if err := a.grantJobs(ctx); err != nil {
		return err
	}
	first := tree{noticePath: noise(a.Rand, 100)}
	var stanzas []string
	for range listed {
		name, content := a.newPackage()
		first[name] = content
		stanzas = append(stanzas, stanza(name, content))
	}
	maps.Copy(first, indexesOf(stanzas))
	if outcome := a.runJob(ctx, history.JobKey, 0, first); outcome != history.OK {
		return fmt.Errorf("publish the archive: %s", outcome)
	}
	for i := range 2 {
		w.publishers.Go(func() { w.actor(fmt.Sprint("packager-", i)).replacePackages(ctx) })
	}
	w.publishers.Go(func() { w.actor("pruner").prunePackages(ctx) })
	w.publishers.Go(func() { w.actor("bungler").bungle(ctx) })
	return nil
}

// grantJobs makes the keys, all of one maker, and declares the packages write-once.
func (a *actor) grantJobs(ctx context.Context) error {
	const maker = "packager"
	makersKey := a.scratch("key")
	commands := [][]string{
		{"immutable", "add", "/" + a.inFolder(archiveDir) + "/**/*" + history.PackageSuffix},
		{"grant", "publisher", maker, "--prefix", a.Recorder.Folder, "-o", makersKey},
	}
	a.archive.keys = map[history.KeyKind][]string{}
	for i, kind := range []history.KeyKind{history.JobKey, history.JobKey, history.JobKey, history.AddOnlyKey, history.RevokedKey} {
		name, key := fmt.Sprint("job-", i), a.scratch("key")
		a.archive.keys[kind] = append(a.archive.keys[kind], key)
		// No jump of the clocks is as long as the key's life.
		commands = append(commands, []string{"grant", "publisher", name, "--key", makersKey, "--ttl", "2000h", "-o", key, fmt.Sprint("--add-only=", kind == history.AddOnlyKey)})
		if kind == history.RevokedKey {
			commands = append(commands, []string{"revoke", maker + "/" + name})
		}
	}
	for _, args := range commands {
		if v := a.try(ctx, nil, args...); v.outcome != history.OK {
			return fmt.Errorf("%s: %s", args[0], v.failure)
		}
	}
	return nil
}

// runJob publishes a change until it has a verdict. Each attempt has a new state folder and any key of its kind.
func (a *actor) runJob(ctx context.Context, kind history.KeyKind, base uint64, change tree) history.Outcome {
	p := history.Publish{Change: a.newLastingChange(), New: change.digests(), Base: base, Key: kind, Lists: packagesIn(change[history.PackageList])}
	archive, deletions := change.tar()
	args := append([]string{"publish", "--tar", "-", "--prefix", a.Recorder.Folder, "--id", p.Change}, deletions...)
	if base != 0 {
		args = append(args, "--base", fmt.Sprint(base))
	}
	for keys := a.archive.keys[kind]; ; {
		tried := a.attempt(ctx, p, a.IntN(killOneIn) == 0, archive, slices.Concat(args, []string{"--key", keys[a.IntN(len(keys))]})...)
		if tried.Decided() || !a.rest(ctx, 100*time.Millisecond) {
			return tried.Outcome
		}
	}
}

// replacePackages publishes a package, and then a list that names it in another's place.
func (a *actor) replacePackages(ctx context.Context) {
	for a.carryOn(ctx, 2*publishEvery) {
		name, content := a.newPackage()
		if a.runJob(ctx, history.JobKey, 0, tree{name: content}) != history.OK {
			continue
		}
		base := a.pin(ctx, history.Head, "--origin")
		if base == 0 {
			continue
		}
		if list := a.cat(ctx, base, history.PackageList); list != nil {
			stanzas := strings.SplitAfter(string(list), "\n\n")[:listed]
			stanzas[a.IntN(listed)] = stanza(name, content)
			a.runJob(ctx, history.JobKey, base, indexesOf(stanzas))
		}
	}
}

// prunePackages deletes recent packages, whether or not the list names them.
func (a *actor) prunePackages(ctx context.Context) {
	for a.carryOn(ctx, 2*publishEvery) {
		if base := a.pin(ctx, history.Head, "--origin"); base != 0 {
			a.runJob(ctx, history.JobKey, base, tree{a.recentPackage(): nil})
		}
	}
}

// bungle gives a package other bytes, replaces a file with an add-only key, and adds one with a revoked key.
func (a *actor) bungle(ctx context.Context) {
	for a.carryOn(ctx, 2*publishEvery) {
		base := a.pin(ctx, history.Head, "--origin")
		if base == 0 {
			continue
		}
		switch content := noise(a.Rand, 100); a.IntN(4) {
		case 0:
			a.runJob(ctx, history.AddOnlyKey, base, tree{noticePath: content})
		case 1:
			a.runJob(ctx, history.RevokedKey, base, tree{fmt.Sprint(noticePath, "-", a.serial.Add(1)): content})
		default:
			a.runJob(ctx, history.JobKey, base, tree{a.recentPackage(): content})
		}
	}
}

func (a *actor) newPackage() (name string, content []byte) {
	name = fmt.Sprintf("%s/pool/p%d_1_amd64%s", archiveDir, a.serial.Add(1), history.PackageSuffix)
	a.archive.mu.Lock()
	defer a.archive.mu.Unlock()
	a.archive.sent = append(a.archive.sent, name)
	return name, noise(a.Rand, 2<<10)
}

func (a *actor) recentPackage() string {
	a.archive.mu.Lock()
	defer a.archive.mu.Unlock()
	sent := a.archive.sent
	return sent[len(sent)-1-a.IntN(min(len(sent), []int{2, 2 * listed}[a.IntN(2)]))]
}

func stanza(name string, content []byte) string {
	pkg, _, _ := strings.Cut(path.Base(name), "_")
	return fmt.Sprintf("Package: %s\nVersion: 1\nArchitecture: amd64\nFilename: %s\nSize: %d\nSHA256: %x\n\n",
		pkg, strings.TrimPrefix(name, archiveDir+"/"), len(content), sha256.Sum256(content))
}

func indexesOf(stanzas []string) tree {
	list := []byte(strings.Join(stanzas, ""))
	release := fmt.Appendf(nil, "Suite: s\nComponents: main\nArchitectures: amd64\nSHA256:\n %x %d %s\n",
		sha256.Sum256(list), len(list), strings.TrimPrefix(history.PackageList, path.Dir(history.ReleaseFile)+"/"))
	return tree{history.PackageList: list, history.ReleaseFile: release}
}

// packagesIn returns what a list names, or nil if it names nothing.
func packagesIn(list []byte) (named history.Files) {
	var name string
	for line := range strings.Lines(string(list)) {
		var sum []byte
		if file, found := strings.CutPrefix(line, "Filename: "); found {
			name = path.Join(archiveDir, strings.TrimSpace(file))
		} else if _, err := fmt.Sscanf(line, "SHA256: %x", &sum); err == nil && len(sum) == sha256.Size {
			if named == nil {
				named = history.Files{}
			}
			named[name] = history.DigestOfSum([sha256.Size]byte(sum))
		}
	}
	return named
}

// landPrepared lands a stage of so many files that the origin prepares its landing, while other versions go by.
func (a *actor) landPrepared(ctx context.Context) {
	const stage, files = "prepared", 4000
	change := tree{}
	for range files {
		change[a.stagedName()] = noise(a.Rand, 16)
	}
	if a.addToStage(ctx, stage, "", change) == 0 || !a.spreadStage(ctx, stage) {
		return
	}
	for range 2 {
		a.carryOn(ctx, 3*time.Second)
		a.addToStage(ctx, stage, "", a.newBuild(100))
	}
	a.carryOn(ctx, 2*time.Second)
	a.land(ctx, history.Publish{Change: a.newLastingChange(), Stage: stage})
}
