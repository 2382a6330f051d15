package e2e

import (
	"fmt"

	"github.com/harborline/slipway/internal/testutil/testport"
)

// Since 0.6.0 an archive also has stages, tags, ended keys, and the folders of a backup, an export, a cache and a redirector.

const stageNamed = "slipway publish --key builder.key --tar wide.tar --stage wide --id staged"

const printLists = "slipway tag; slipway grants --key admin.key | cut -d' ' -f1"

// recordStagesAndTags makes no version.
func (a archive) recordStagesAndTags() {
	a.sh("echo wide >wide; tar --owner=0 --group=0 --transform s/wide/spread/ -cf wide.tar wide; rm wide; %s", stageNamed)
	a.sh("slipway stage spread wide --key admin.key; slipway status --wait-stage wide --fraction 1")
	a.sh("mkdir secret; echo secret >secret/embargoed; slipway publish secret --prefix next --stage secret --key builder.key")
	a.sh("slipway publish --tar wide.tar --prefix dropped --stage dropped --key builder.key; slipway stage drop dropped --key admin.key")
	a.sh("slipway tag kept 1 --key admin.key; slipway tag deleted 2 --key admin.key; slipway tag --delete deleted --key admin.key")
	a.sh("slipway grant publisher gone --add-only --ttl 3650d -o gone.key --key admin.key; slipway revoke gone --key admin.key")
	a.awaitOutput("is a line", "curl -fs http://%s/v/kept/index", a.mirrorAddr)
}

func (a archive) startCache(source string) (addr string, stop func()) {
	addr = testport.Addr(a.t, "127.0.0.5")
	return addr, a.serve("slipway cache --data cache --listen %s --size 100MB --source http://%s", addr, source)
}

func (a archive) startRedirector() (addr string, stop func()) {
	addr = testport.Addr(a.t, "127.0.0.6")
	return addr, a.serve("slipway redirector --listen %s --path index --path noise --state links", addr)
}

func (a archive) recordOtherRoles() {
	a.sh("slipway backup backup --key admin.key; slipway export export --state exporter")
	cache, stop := a.startCache(a.mirrorAddr)
	a.awaitOutput("is a line", "curl -fs http://%s/v/6/index", cache)
	stop()
	a.wantResumesJudged()
}

// wantResumesJudged checks that the redirector gives a file, and lets nobody resume one that has changed.
func (a archive) wantResumesJudged() {
	links, stop := a.startRedirector()
	a.awaitOutput("200 412", `for f in noise 'index -r 1-'; do curl -sLo /dev/null -w '%%{http_code} ' http://%s/$f || true; done`, links)
	stop()
}

// wantCacheWhole asks a cache whose source is down.
func (a archive) wantCacheWhole() {
	cache, stop := a.startCache(testport.Addr(a.t, "127.0.0.7"))
	a.awaitOutput("same", "curl -fs http://%s/v/6/index | cmp - v3/index && echo same", cache)
	stop()
}

func (a archive) wantStagesAndTags() {
	a.want(a.sh("cat lists"), printLists)
	a.want("", "slipway cat --version kept index | cmp - v1/index")
	a.want("exit 3", "slipway tag deleted --key admin.key")
	a.want("exit 1", "slipway publish --tar wide.tar --key gone.key")
	a.want("404", "curl -so /dev/null -w '%%{http_code}' http://%s/objects/$(sha256sum <secret/embargoed | cut -c-64)", a.originAddr)
	a.want("secret", "slipway cat --stage secret next/embargoed --key admin.key")
	a.want("1", stageNamed)
}

func (a archive) carryOnWithStages(head int) {
	a.sh("slipway verify --data backup")
	a.want(fmt.Sprint(head+1), "slipway publish --from-stage wide --key admin.key")
	a.want(fmt.Sprint(head+2), "slipway publish --from-stage secret --key admin.key")
	a.want("200", "curl -so /dev/null -w '%%{http_code}' http://%s/objects/$(sha256sum <secret/embargoed | cut -c-64)", a.originAddr)
	a.awaitLatest(a.mirrorAddr, head+2)
	a.sh("slipway backup backup --key admin.key; slipway verify --data backup; slipway export export --state exporter")
	a.want("wide\nsecret", "cmp export/current/index tree/index; cat export/current/spread export/current/next/embargoed")
}
