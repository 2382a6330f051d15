# Tables of what can give a file's bytes

Most leaks of embargoed and taken-down files were one route that lacked a gate which the others had. Three tables now list every way out, and a test fails on any that is in neither of a table's halves.

| What | Where | Crossed with |
|---|---|---|
| Public routes | `internal/serve/probes_test.go`, `disclosure_test.go` | Four standings of a node, and a server that has yet to erase |
| Calls of the TLS port | `internal/origin/disclosure_test.go` | Ten kinds of key, at the leader, followers and a removed node |
| Commands | `cmd/slipway/disclosure_test.go` | The admin, with a full cache, and a publisher of another folder |

Each probe is first shown to give a file that it may give, but for four public routes that give only names, patches or a redirect here.

**Wrong guess:** that a probe some seconds after a takedown tries the gate. The file is erased by then, so it would pass with no gate at all. The calls' test therefore makes the catalog read-only,
and failed when the stage reader's check was taken out.

**What they don't prove.** That a call or command gives no file is its author's word. The calls are found by searching the source for `"/v1/`, since a `ServeMux` can't list them.
A node with no leader gives any node's credential a published file that is taken down and not yet erased, since it can't tell a member that is catching up from one that was removed.
