package judge_test

import (
	"slices"
	"testing"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/judge"
)

// recovered is a sound drill: a recovery keeps version 2, and loses version 3, which nobody had.
func recovered() *story {
	s := &story{}
	s.Header = history.Header{Folder: "lab", Drill: "backup", Origins: []string{"o1"}, Mirrors: []string{"m"}}
	s.publish(at(0, 0.1), "lab/1.1", history.OK, 1, nil, files{"a": "a1"})
	s.publish(at(1, 1.1), "lab/2.1", history.OK, 2, nil, files{"b": "b1"})
	s.publish(at(2, 2.1), "lab/3.1", history.OK, 3, nil, files{"c": "c1"})
	s.Faults = []history.Fault{
		{Span: at(3, 4), Kind: history.Blackout},
		{Span: at(5, 6), Kind: history.Recover, Server: "o1", Kept: 2, Fresh: 101},
	}
	s.publish(at(7, 7.1), "lab/4.1", history.OK, 102, nil, files{"d": "d1"})
	s.read(9, "auditor", history.Newest, 102, history.OK, files{"a": "a1", "b": "b1", "d": "d1"}).All = "."
	return s
}

// deleteAcrossRecovery has version 3 lack a file, whose deletion is answered only after the recovery.
func (s *story) deleteAcrossRecovery(madeBy string) {
	s.publish(at(2.6, 7.5), "lab/5.1", history.OK, 102, nil, files{"a": ""}).Client = ""
	s.read(3.5, "m", history.Named, 3, history.OK, files{"a": ""})
	delete(s.Reads[0].Files, "a")
	for _, tag := range []string{"lab/1.1", "lab/2.1", madeBy} {
		s.land(tag)
	}
}

func TestDrills(t *testing.T) {
	for name, c := range map[string]struct {
		edit func(*story)
		want []judge.Promise
	}{
		"as it is":                        {func(*story) {}, nil},
		"a version that survived is lost": {func(s *story) { s.Faults[1].Kept = 3 }, []judge.Promise{judge.Saved}},
		"a later publish is lost":         {func(s *story) { delete(s.Reads[0].Files, "d") }, []judge.Promise{judge.Saved}},
		"a node that was left behind acknowledges": {func(s *story) {
			s.publish(at(8, 8.1), "lab/5.1", history.OK, 4, nil, files{"e": "e1"}).Client = ""
		}, []judge.Promise{judge.Saved}},
		"a working copy is acknowledged without a lost file": {func(s *story) { s.Publishes[3].New["c"] = "c1" }, []judge.Promise{judge.Saved}},
		"a version lacks its own change": {func(s *story) {
			s.read(2.5, "m", history.Named, 3, history.OK, files{"c": ""})
		}, []judge.Promise{judge.Saved}},
		"a file is deleted":                  {func(s *story) { s.Publishes[3].New["b"] = ""; delete(s.Reads[0].Files, "b") }, nil},
		"a deleted file comes back":          {func(s *story) { s.Publishes[1].New["a"] = "" }, []judge.Promise{judge.Saved}},
		"a deletion that nobody had is lost": {func(s *story) { s.Publishes[2].New["a"] = "" }, nil},
		"a file is gone before its deletion": {func(s *story) {
			s.Publishes[2].New["a"] = ""
			s.read(2.5, "m", history.Named, 2, history.OK, files{"a": ""})
		}, []judge.Promise{judge.Saved}},
		"a deletion lands as the origin is lost, and is answered after the recovery": {func(s *story) {
			s.deleteAcrossRecovery("lab/5.1")
		}, nil},
		"nobody saw the root of such a deletion": {func(s *story) {
			s.deleteAcrossRecovery("lab/5.1")
			s.Roots = s.Roots[:2]
		}, nil},
		"a file is gone, and no root names such a deletion": {func(s *story) {
			s.deleteAcrossRecovery("lab/3.1")
		}, []judge.Promise{judge.Saved}},
		"a recovery revives the file, and such a deletion lands again": {func(s *story) {
			s.deleteAcrossRecovery("lab/5.1")
			s.Faults[1].Kept, s.Reads[0].Files["c"] = 3, "c1"
			s.read(6.5, "m", history.Named, 101, history.OK, files{"a": "a1"})
		}, []judge.Promise{judge.Saved}},
		"a file is gone from the base of such a deletion": {func(s *story) {
			p := s.publish(at(2.6, 7.5), "lab/5.1", history.OK, 102, nil, files{"a": ""})
			p.Client, p.Base = "", 3
			s.read(3.5, "m", history.Named, 3, history.OK, files{"a": ""})
			delete(s.Reads[0].Files, "a")
		}, []judge.Promise{judge.Saved}},
		"a file is gone before a deletion that began after the recovery": {func(s *story) {
			s.publish(at(6.5, 7.5), "lab/5.1", history.OK, 102, nil, files{"a": ""}).Client = ""
			s.read(8, "m", history.Named, 2, history.OK, files{"a": ""})
			delete(s.Reads[0].Files, "a")
		}, []judge.Promise{judge.Saved}},
		"wrong bytes": {func(s *story) { s.Reads[0].Files["a"] = "a2" }, []judge.Promise{judge.RightBytes}},
		"a kept version has expired": {func(s *story) {
			s.read(8, "o1", history.Named, 2, history.Expired, nil).Final = true
		}, []judge.Promise{judge.Retention}},
		"a new client needs the origin": {func(s *story) {
			s.read(3.5, "new", history.Newest, 0, history.Unavailable, nil).New = true
		}, []judge.Promise{judge.NoStall}},
		"an honest mirror is blamed": {func(s *story) {
			s.read(8, "c", history.Newest, 0, history.Corrupt, nil)
		}, []judge.Promise{judge.ClearErrors}},
	} {
		s := recovered()
		c.edit(s)
		var got []judge.Promise
		for _, violation := range judge.Judge(&s.History).Violations {
			got = append(got, violation.Promise)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: broke %q, want %q", name, got, c.want)
		}
	}
}
