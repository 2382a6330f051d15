package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// changedLinkSite has a redirector at $LINK for stable.iso and daily.iso. The file "begun" is the start of an earlier daily.iso.
func changedLinkSite(t *testing.T) *site { return withChangedLink(newSite(t, time.Hour)) }

func withChangedLink(s *site) *site {
	s.write("tree/iso/stable.iso", testrepo.Binary(1, 3<<20))
	s.write("tree/iso/daily.iso", testrepo.Binary(2, 3<<20))
	s.publish()
	s.sh("slipway immutable add stable.iso")
	addr := testport.Addr(s.t, "127.0.0.4")
	s.serve("slipway redirector --listen %s --path '*.iso' --state redirector", addr)
	s.env = append(s.env, "LINK=http://"+addr+"/iso")
	s.awaitOutput("/v/1/", "curl -sI $LINK/daily.iso")
	s.sh("curl -fsL -r 0-1048575 -o begun $LINK/daily.iso")
	s.write("tree/iso/daily.iso", testrepo.Binary(3, 3<<20))
	s.publish()
	s.awaitOutput("/v/2/", "curl -sI $LINK/daily.iso")
	return s
}

func TestAria2SavesNoMetalinkUnderTheImagesName(t *testing.T) {
	need(t, "curl", "aria2c")
	changedLinkSite(t).sh("aria2c --no-conf -q $LINK/daily.iso?metalink; for f in *.iso; do cmp $f tree/iso/daily.iso; done")
}

func TestWget2FetchesAChangedFileAndFailsToResumeIt(t *testing.T) {
	wget2 := newerTool("WGET2", "wget2")
	need(t, "curl", wget2)
	s := changedLinkSite(t)
	for _, args := range []string{"$LINK/daily.iso?metalink", "--trust-server-names $LINK/daily.iso"} {
		s.sh("timeout 60 %s -q %s; cmp *daily.iso tree/iso/daily.iso; rm *daily.iso", wget2, args)
	}
	for _, flag := range []string{"", "--chunk-size=1M", "--content-disposition"} {
		if _, err := s.try("cp begun daily.iso; %s -qc %s $LINK/daily.iso", wget2, flag); err == nil {
			t.Errorf("a resume with %q exited 0", flag)
		}
		s.sh("cmp begun daily.iso")
	}
	s.sh("timeout 60 %s -q --chunk-size=1M $LINK/stable.iso; cmp stable.iso tree/iso/stable.iso", wget2)
}

func TestWget2sChunksLeaveNoMixedFile(t *testing.T) {
	wget2 := newerTool("WGET2", "wget2")
	need(t, "curl", wget2)
	changedLinkSite(t).sh("cp begun daily.iso; timeout 60 %s -q --chunk-size=1M $LINK/daily.iso; cmp daily.iso begun; cmp daily.iso.1 tree/iso/daily.iso", wget2)
}

func TestDownloadersFollowALastingLinkAndNeverSplice(t *testing.T) {
	need(t, "curl", "wget", "aria2c")
	s := changedLinkSite(t)
	s.sh("wget -q --trust-server-names $LINK/daily.iso; cmp daily.iso tree/iso/daily.iso")
	const aria2 = "aria2c --no-conf -q -c -x4 -k1M "
	for _, download := range []string{"curl -fsSLO -C - $LINK/$F", "wget -qc $LINK/$F", "wget -qc --trust-server-names $LINK/$F", "wget -qc --content-disposition $LINK/$F", aria2 + "$LINK/$F", aria2 + "--follow-metalink=mem $LINK/$F?metalink"} {
		saved := "$F"
		if strings.HasSuffix(download, "?metalink") {
			saved = "$(find . -name \"*$F\" ! -path './tree/*' -size +1024k)"
		}
		s.sh("F=daily.iso; rm -f *.iso *.aria2; %s; cmp %s tree/iso/$F; rm %[2]s", download, saved)
		s.sh("F=stable.iso; head -c 1048576 tree/iso/$F > $F; %s; cmp $F tree/iso/$F", download)
		out := s.sh("F=daily.iso; cp begun $F; if %s; then cmp %s tree/iso/$F && echo fetched anew || echo spliced; fi", download, saved)
		if strings.Contains(out, "spliced") {
			t.Errorf("%s: %s", download, out)
		}
		s.sh("cmp daily.iso begun || cmp daily.iso tree/iso/daily.iso")
	}
}

// changedLinkBehindCDN is changedLinkSite with its one mirror behind nginx, which has given the new file once.
func changedLinkBehindCDN(t *testing.T) *site {
	s := newLoneSite(t, time.Hour)
	s.addMirrorBehindCDN()
	withChangedLink(s).awaitOutput("/harborline/v/2/", "curl -sI $LINK/daily.iso")
	s.sh("curl -fsL $LINK/daily.iso | cmp - tree/iso/daily.iso")
	return s
}

func TestAria2SplicesNothingAtACDN(t *testing.T) {
	need(t, "curl", "nginx", "aria2c")
	s := changedLinkBehindCDN(t)
	const aria2 = "aria2c --no-conf -q -c -x4 -k1M $LINK/daily.iso"
	s.sh("cp begun daily.iso; " + aria2 + " || true; cmp daily.iso begun || cmp daily.iso tree/iso/daily.iso")
	s.sh("rm daily.iso*; " + aria2 + "; cmp daily.iso tree/iso/daily.iso")
}

func TestWgetSplicesNothingAtACDNThatHidesItsRange(t *testing.T) {
	need(t, "curl", "nginx", "wget")
	s := changedLinkBehindCDN(t)
	for _, flags := range []string{"--content-disposition", "--content-disposition --trust-server-names", "-N --no-if-modified-since"} {
		s.sh("cp begun daily.iso; wget -qc %s $LINK/daily.iso || true; cmp daily.iso begun || cmp daily.iso tree/iso/daily.iso", flags)
		s.wantExit(8, "", "cp begun daily.iso; wget -qc "+flags+" $LINK/daily.iso")
		s.sh("rm daily.iso; wget -qc %s $LINK/daily.iso; cmp daily.iso tree/iso/daily.iso", flags)
	}
}

// changedLinkBehindCache is changedLinkSite with $LINK at an nginx cache, which drops Range.
func changedLinkBehindCache(t *testing.T) *site {
	s := changedLinkSite(t)
	front := s.startCDN(s.sh(`printf %%s "$LINK" | cut -d/ -f3 | tr -d '\n'`))
	s.env = append(s.env, "LINK=http://"+front+"/iso")
	s.awaitOutput("2", "curl -fs http://%s/-/latest", front)
	return s
}

func TestACacheThatHidesARangeFromTheRedirectorSplicesNothing(t *testing.T) {
	need(t, "curl", "nginx", "wget")
	s := changedLinkBehindCache(t)
	for _, download := range []string{"wget -qc -t 1", "wget -qc -t 1 --trust-server-names", "curl -fsLO -C -"} {
		s.sh("rm -f *.iso; %s $LINK/daily.iso; cmp daily.iso tree/iso/daily.iso", download)
		s.sh("head -c 1048576 tree/iso/stable.iso > stable.iso")
		s.eventually("a write-once file was resumed", func() bool { // which needs the checkpoint, and a mirror that answers in time
			_, err := s.try("%s $LINK/stable.iso", download)
			return err == nil
		})
		s.sh("cmp stable.iso tree/iso/stable.iso; cp begun daily.iso; if %s $LINK/daily.iso; then exit 1; fi; cmp daily.iso begun", download)
	}
}

func TestACDNThatHidesARangeFromTheRedirectorSplicesNothing(t *testing.T) {
	need(t, "curl", "nginx", "wget")
	s := changedLinkBehindCache(t)
	const download = "wget -qc -t 1 --trust-server-names --header 'Via: 1.1 cdn' $LINK/daily.iso"
	s.eventually("wget was sent to a mirror", func() bool { // which must answer in time
		_, err := s.try("rm -f *.iso; %s -S 2>&1 | grep '~whole/'", download)
		return err == nil
	})
	s.sh("cmp daily.iso tree/iso/daily.iso")
	s.eventually("wget's resume was sent to a mirror", func() bool {
		_, err := s.try("cp begun daily.iso; { %s -S || echo refused; } >log 2>&1; grep '~whole/' log", download)
		return err == nil
	})
	s.sh("grep refused log; cmp daily.iso begun")
}
