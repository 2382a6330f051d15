package workload

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// A suite is a folder with so many files that servers work out a rename or a copy of it for themselves.
const (
	suitesDir  = "suites"
	suiteFiles = 1100

	renameEvery = 3 * time.Second
)

var suiteNames = []string{"stable", "testing", "unstable"}

func suitePath(suite string, file int) string { return fmt.Sprint(suitesDir, "/", suite, "/", file) }

func (a *actor) anySuitePath() string {
	return suitePath(suiteNames[a.IntN(len(suiteNames))], a.IntN(suiteFiles))
}

// moveSuites keeps a working copy, in which it renames, copies and deletes suites.
func (a *actor) moveSuites(ctx context.Context) {
	dir := a.scratch("copy")
	published := history.Files{}
	for a.carryOn(ctx, renameEvery) {
		files, err := a.moveSuite(dir)
		if err != nil {
			a.Recorder.Incident("%s: %v", a.name, err)
			return
		}
		p := history.Publish{Client: a.name, Change: a.newLastingChange(), New: history.Files{}, Old: history.Files{}}
		for _, path := range slices.Concat(slices.Collect(maps.Keys(published)), slices.Collect(maps.Keys(files))) {
			if files[path] != published[path] {
				p.Old[path] = published[path]
				p.New[path] = files[path]
			}
		}
		if a.insist(ctx, p, nil, "publish", dir, "--prefix", a.inFolder(suitesDir), "--allow-mass-delete") != history.OK {
			return // nobody else changes these paths, so the judge will have something to say
		}
		published = files
	}
}

// moveSuite makes one change in dir, and returns all of its files.
func (a *actor) moveSuite(dir string) (history.Files, error) {
	var present, absent []string
	for _, i := range a.Perm(len(suiteNames)) {
		suite := filepath.Join(dir, suiteNames[i])
		if _, err := os.Stat(suite); err == nil {
			present = append(present, suite)
		} else {
			absent = append(absent, suite)
		}
	}
	var err error
	switch {
	case len(present) == 0:
		for file := 0; file < suiteFiles && err == nil; file++ {
			err = writeFile(filepath.Join(absent[0], fmt.Sprint(file)), noise(a.Rand, 20))
		}
	case a.IntN(2) == 0:
		err = os.Rename(present[0], absent[0])
	case len(present) == 1:
		err = a.copySuite(present[0], absent[0])
	default:
		err = os.RemoveAll(present[0])
	}
	if err != nil {
		return nil, err
	}
	return readTree(dir, suitesDir)
}

// copySuite changes one file of the copy, as signing its index again would.
func (a *actor) copySuite(from, to string) error {
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		return err
	}
	return writeFile(filepath.Join(to, fmt.Sprint(a.IntN(suiteFiles))), noise(a.Rand, 20))
}
