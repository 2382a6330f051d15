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
      # The layers of docs/internals/architecture.md. A package may import its own layer and
      # those below. One that is not listed here can be imported only by programs.
      rules:
        base:
          files: ["**/internal/base/**", "!**/internal/base/{config,pathlist}/**", "!$test"]
          list-mode: lax
          deny: &upward [{ pkg: github.com/harborline/slipway, desc: "imports point down the layers" }]
          allow:
            - &fail github.com/harborline/slipway/internal/base/fail
            - &durable github.com/harborline/slipway/internal/base/durable
            - &units github.com/harborline/slipway/internal/base/units
            - &decompress github.com/harborline/slipway/internal/base/decompress
            - &progress github.com/harborline/slipway/internal/base/progress
            - &spill github.com/harborline/slipway/internal/base/spill
            - &delay github.com/harborline/slipway/internal/base/delay
            - &release github.com/harborline/slipway/internal/base/release
        formats:
          files: ["**/internal/{format,store/retention,transfer/schedule,distro/indexfile}/**", "!$test"]
          list-mode: lax
          deny: *upward
          allow:
            [
              *fail, *durable, *decompress, *units, *progress, *spill, *delay, *release,
              &format github.com/harborline/slipway/internal/format,
              &retention github.com/harborline/slipway/internal/store/retention,
              &schedule github.com/harborline/slipway/internal/transfer/schedule,
              &indexfile github.com/harborline/slipway/internal/distro/indexfile,
            ]
        parts:
          files: ["**/internal/{base/config,base/pathlist,protocol,distro/pinlist,read/symlinks,read/writeonce,store,transfer/fetch,transfer/bulletin,origin/fleet}/**", "!$test"]
          list-mode: lax
          deny: *upward
          allow:
            [
              *format, *schedule, *indexfile,
              &base github.com/harborline/slipway/internal/base,
              &protocol github.com/harborline/slipway/internal/protocol,
              &pinlist github.com/harborline/slipway/internal/distro/pinlist,
              &symlinks github.com/harborline/slipway/internal/read/symlinks,
              &store github.com/harborline/slipway/internal/store,
              &fetch github.com/harborline/slipway/internal/transfer/fetch,
              &bulletin github.com/harborline/slipway/internal/transfer/bulletin,
              &fleet github.com/harborline/slipway/internal/origin/fleet,
            ]
        services:
          files: ["**/internal/{serve,read/session,transfer,origin/consensus,origin/mirrorcheck}/**", "!$test"]
          list-mode: lax
          deny: *upward
          allow:
            [
              *base, *format, *indexfile, *protocol, *pinlist, *symlinks, *store, *fleet,
              &serve github.com/harborline/slipway/internal/serve,
              &transfer github.com/harborline/slipway/internal/transfer,
              github.com/harborline/slipway/internal/read/session,
              github.com/harborline/slipway/internal/origin/mirrorcheck,
              github.com/harborline/slipway/internal/origin/consensus,
            ]
        roles:
          files: ["**/internal/{origin,mirror,publish,read}/**", "**/client/*.go", "!**/cmd/**", "!$test"]
          list-mode: lax
          deny: *upward
          allow:
            [
              *base, *format, *indexfile, *protocol, *pinlist, *symlinks, *store, *serve, *transfer,
              &session github.com/harborline/slipway/internal/read/session,
              &origin github.com/harborline/slipway/internal/origin,
              &mirror github.com/harborline/slipway/internal/mirror,
              &publish github.com/harborline/slipway/internal/publish,
              &mount github.com/harborline/slipway/internal/read/mount,
              &writeonce github.com/harborline/slipway/internal/read/writeonce,
              github.com/harborline/slipway/internal/read/cache,
              github.com/harborline/slipway/internal/read/redirector,
            ]
        tools:
          files: ["**/internal/{operate,distro}/**", "!$test"]
          list-mode: lax
          deny: *upward
          allow:
            [
              *base, *format, *protocol, *symlinks, *store, *serve, *transfer, *session, *origin, *mirror, *publish, *mount, *writeonce,
              github.com/harborline/slipway/internal/operate,
              github.com/harborline/slipway/internal/distro,
            ]
        decisions:
          files: ["**/internal/format/*/*.go", "**/internal/{store/retention,transfer/schedule,transfer/push/demand,distro/indexfile,origin/fleet,origin/state,origin/commit,origin/standing,operate/recovery/plan,origin/consensus/replica,read/writeonce,read/redirector/visit}/*.go", "!$test"]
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
          files: ["**/client/*.go", "**/internal/{read/session,transfer/fetch,protocol/wire,transfer/bulletin,origin/fleet,base/config}/*.go", "**/internal/read/session/*/*.go", "!**/cmd/**", "!$test"]
          list-mode: lax
          deny:
            - { pkg: *store, desc: &light "the public client links no server" }
            - { pkg: *serve, desc: *light }
            - { pkg: *transfer, desc: *light }
            - { pkg: *origin, desc: *light }
          allow: [*retention, *schedule, *fetch, *bulletin, *fleet, github.com/harborline/slipway/internal/transfer/patch]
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
