package judge_test

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/judge"
)

// job adds an attempt on the head by a job's key. One that is acknowledged lands.
func (s *story) job(key history.KeyKind, outcome history.Outcome, change files) *history.Publish {
	head, n := uint64(len(s.Roots)), len(s.Publishes)+1
	tag := fmt.Sprintf("lab/%d.1", n)
	p := s.publish(at(float64(n), float64(n)+0.1), tag, outcome, 0, nil, change)
	p.Key, p.Base = key, head
	if outcome == history.OK {
		p.Version = head + 1
		s.land(tag)
	}
	return p
}

// archived has a list that names one package, in version 4, and no longer has another.
func archived() *story {
	s := sound()
	s.job(history.JobKey, history.OK, files{history.PackageList: "l1", "kept.deb": "k", "gone.deb": "g"}).Lists = files{"kept.deb": "k"}
	s.job(history.JobKey, history.OK, files{"gone.deb": ""})
	return s
}

func TestArchive(t *testing.T) {
	var forgeries []forgery
	for _, c := range []struct {
		name          string
		breaks        judge.Promise
		key           history.KeyKind
		change, lists files
	}{
		{"a new package", "", history.AddOnlyKey, files{"new.deb": "n"}, nil},
		{"a deleted package comes back", "", history.JobKey, files{"gone.deb": "g"}, nil},
		{"a package goes with its name", "", history.JobKey, files{history.PackageList: "l2", "kept.deb": "", "new.deb": "n"}, files{"new.deb": "n"}},
		{"a listed package is deleted", judge.Indexes, history.JobKey, files{"kept.deb": ""}, nil},
		{"a deleted package is listed", judge.Indexes, history.JobKey, files{history.PackageList: "l2"}, files{"gone.deb": "g"}},
		{"a deleted package gets other bytes", judge.WriteOnce, history.JobKey, files{"gone.deb": "x"}, nil},
		{"an add-only key replaces a file", judge.JobKeys, history.AddOnlyKey, files{"a": "x"}, nil},
		{"a revoked key adds one", judge.JobKeys, history.RevokedKey, files{"new": "x"}, nil},
	} {
		ifRefused := judge.ClearErrors
		if c.breaks != "" {
			ifRefused = ""
		}
		forgeries = append(forgeries,
			forgery{c.name + ", and lands", c.breaks, func(s *story) { s.job(c.key, history.OK, c.change).Lists = c.lists }},
			forgery{c.name + ", and is refused", ifRefused, func(s *story) { s.job(c.key, history.Refused, c.change).Lists = c.lists }})
	}
	judgeEach(t, archived, append(forgeries, forgery{"a job that has landed is refused", judge.AppliesOnce, func(s *story) {
		s.job(history.RevokedKey, history.Refused, files{"gone.deb": ""}).Change = "lab/6"
	}}))
}
