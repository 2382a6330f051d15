version: "2"
run:
  allow-parallel-runners: true
linters:
  enable: [bodyclose, copyloopvar, depguard, errorlint, forbidigo, intrange, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars]
  exclusions:
    presets: [std-error-handling]
    rules:
      - { path: 'internal/testutil/(testnet/bubble.go|testbug|testhost)', linters: [forbidigo] }
      # The only other skips: a model's step that doesn't apply, and these reasons.
      - { path: 'internal/store/.*(model|private)_test.go', linters: [forbidigo], text: Skip }
      - linters: [forbidigo]
        source: "give -release|lacks release|too new for Debian|libtorrent|root reads everything|lead out of the root\
          |only Linux|only there do|this kernel|and tc|times of creation|on no disk|can't mount (%s|a disk image)"
  settings:
    forbidigo:
      forbid:
        - { pattern: '^synctest\.Test$', msg: "use testnet.Bubble, which doesn't crash the race detector" }
        - { pattern: '\bt\.Skip(f|Now)?$', msg: "use testhost.Lacks or testbug.Known, so that CI skips nothing unseen" }
    depguard:
      # The layers of docs/architecture.md. A package may import its own layer and
      # those below. One that is not listed here can be imported only by programs.
      rules:
        base:
          files: ["**/internal/{fail,redact,delay,release,durable,decompress,units,progress,spill}/**", "!**/cmd/**", "!$test"]
          list-mode: lax
          deny: &upward [{ pkg: github.com/harborline/slipway, desc: "imports point down the layers" }]
          allow:
            - &fail github.com/harborline/slipway/internal/fail
            - &durable github.com/harborline/slipway/internal/durable
            - &units github.com/harborline/slipway/internal/units
            - &decompress github.com/harborline/slipway/internal/decompress
            - &progress github.com/harborline/slipway/internal/progress
            - &spill github.com/harborline/slipway/internal/spill
            - &delay github.com/harborline/slipway/internal/delay
            - &release github.com/harborline/slipway/internal/release
        formats:
          files: ["**/internal/{object,manifest,delta,trust,takedown,checkpoint,retention,schedule,indexfile}/**", "!**/cmd/**", "!$test"]
          list-mode: lax
          deny: *upward
          allow:
            [
              *fail, *durable, *decompress, *units, *progress, *spill, *delay, *release,
              &object github.com/harborline/slipway/internal/object,
              &manifest github.com/harborline/slipway/internal/manifest,
              &delta github.com/harborline/slipway/internal/delta,
              &trust github.com/harborline/slipway/internal/trust,
              &takedown github.com/harborline/slipway/internal/takedown,
              &checkpoint github.com/harborline/slipway/internal/checkpoint,
              &retention github.com/harborline/slipway/internal/retention,
              &schedule github.com/harborline/slipway/internal/schedule,
              &indexfile github.com/harborline/slipway/internal/indexfile,
            ]
        parts:
          files: ["**/internal/{config,credential,pathlist,pinlist,symlinks,store,fetch,wire,control,bulletin,fleet}/**", "!**/cmd/**", "!$test"]
          list-mode: lax
          deny: *upward
          allow:
            [
              *fail, *durable, *decompress, *units, *progress, *spill, *delay, *release, *object, *manifest, *delta, *trust, *takedown, *checkpoint, *retention, *schedule,
              github.com/harborline/slipway/internal/redact,
              &config github.com/harborline/slipway/internal/config,
              &credential github.com/harborline/slipway/internal/credential,
              &pathlist github.com/harborline/slipway/internal/pathlist,
              &pinlist github.com/harborline/slipway/internal/pinlist,
              &symlinks github.com/harborline/slipway/internal/symlinks,
              &store github.com/harborline/slipway/internal/store,
              &fetch github.com/harborline/slipway/internal/fetch,
              &wire github.com/harborline/slipway/internal/wire,
              &control github.com/harborline/slipway/internal/control,
              &bulletin github.com/harborline/slipway/internal/bulletin,
              &fleet github.com/harborline/slipway/internal/fleet,
            ]
        services:
          files: ["**/internal/{serve,session,transfer,consensus,mirrorcheck}/**", "!**/cmd/**", "!$test"]
          list-mode: lax
          deny: *upward
          allow:
            [
              *fail, *durable, *decompress, *units, *progress, *spill, *delay, *release, *object, *manifest, *delta, *trust, *takedown, *checkpoint, *retention, *schedule, *indexfile, *config, *credential, *pathlist, *pinlist, *symlinks, *store, *fetch, *wire, *control, *bulletin, *fleet,
              &serve github.com/harborline/slipway/internal/serve,
              &session github.com/harborline/slipway/internal/session,
              &transfer github.com/harborline/slipway/internal/transfer,
              &mirrorcheck github.com/harborline/slipway/internal/mirrorcheck,
              &patch github.com/harborline/slipway/internal/patch,
              &consensus github.com/harborline/slipway/internal/consensus,
            ]
        roles:
          files: ["**/internal/{origin,mirror,publish,workcopy,mount,export,cache,redirector}/**", "**/client/*.go", "!**/cmd/**", "!$test"]
          list-mode: lax
          deny: *upward
          allow:
            [
              *fail, *durable, *decompress, *units, *progress, *spill, *delay, *release, *object, *manifest, *delta, *trust, *takedown, *checkpoint, *retention, *schedule, *indexfile, *config, *credential, *pathlist, *pinlist, *symlinks, *store, *fetch, *wire, *control, *bulletin, *fleet, *serve, *session, *transfer, *patch, *consensus, *mirrorcheck,
              &origin github.com/harborline/slipway/internal/origin,
              &mirror github.com/harborline/slipway/internal/mirror,
              &publish github.com/harborline/slipway/internal/publish,
              &workcopy github.com/harborline/slipway/internal/workcopy,
              &mount github.com/harborline/slipway/internal/mount,
            ]
        tools:
          files: ["**/internal/{admin,recovery,backup,setup,indexcheck,localcluster}/**", "!**/cmd/**", "!$test"]
          list-mode: lax
          deny: *upward
          allow:
            [
              *fail, *durable, *decompress, *units, *progress, *spill, *delay, *release, *object, *manifest, *delta, *trust, *takedown, *checkpoint, *retention, *schedule, *indexfile, *config, *credential, *pathlist, *pinlist, *symlinks, *store, *fetch, *wire, *control, *bulletin, *fleet, *serve, *session, *transfer, *patch, *consensus, *mirrorcheck, *origin, *mirror, *publish, *workcopy, *mount,
              &admin github.com/harborline/slipway/internal/admin,
              &recovery github.com/harborline/slipway/internal/recovery,
              &backup github.com/harborline/slipway/internal/backup,
              &setup github.com/harborline/slipway/internal/setup,
              &localcluster github.com/harborline/slipway/internal/localcluster,
            ]
        decisions:
          files: ["**/internal/{object,manifest,delta,trust,takedown,checkpoint,retention,schedule,indexfile,fleet,origin/state,origin/commit,origin/standing,recovery/plan,consensus/replica}/*.go", "!**/cmd/**", "!$test"]
          deny:
            - { pkg: os, desc: "formats and decisions have no disk" }
            - { pkg: net/http, desc: "formats and decisions have no socket" }
        origin-parts:
          files: ["**/internal/origin/{lease,possession,refkeeper,fence,succession,spool,filefinder,disk,peer,replication,filecheck}/*.go", "!$test"]
          deny:
            - { pkg: github.com/harborline/slipway/internal/origin/state, desc: &stateless "only package origin joins these parts to the replicated state" }
            - { pkg: github.com/harborline/slipway/internal/origin/record, desc: *stateless }
            - { pkg: *serve, desc: *stateless }
        readers:
          files: ["**/client/*.go", "**/internal/{session,fetch,wire,bulletin,fleet,config}/*.go", "**/internal/session/*/*.go", "!**/cmd/**", "!$test"]
          deny:
            - { pkg: *store, desc: &light "the public client links no server" }
            - { pkg: *serve, desc: *light }
            - { pkg: *transfer, desc: *light }
            - { pkg: *consensus, desc: *light }
        product:
          files: ["**/cmd/slipway/*.go", "!$test"]
          deny:
            - { pkg: github.com/harborline/slipway/cmd/slipway-lab, desc: "the lab is outside the product" }
            - { pkg: github.com/harborline/slipway/internal/testutil, desc: "only tests use these" }
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/harborline/slipway]
