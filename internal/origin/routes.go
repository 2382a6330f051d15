package origin

import (
	"context"
	"crypto/tls"
	"encoding/base64"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/fence"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/standing"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// routes is everything on the TLS port.
func (n *node) routes() http.Handler {
	mux := http.NewServeMux()
	control.Leads.Handle(mux, n.publishes.leads)
	control.BeginNamed.Handle(mux, n.metrics.begin)
	control.HandleMissing(mux, n.uploads.has)
	control.HandleUnpublished(mux, n.publishes.arePublic)
	control.HandleUpload(mux, n.uploads.upload)
	control.UploadPiece.Handle(mux, n.uploads.admitPiece, n.uploads.uploadBlob)
	control.Rebuild.Handle(mux, n.uploads.rebuild)
	control.HandleLeafHints(mux, n.uploads.hintLeaves)
	control.HandlePublish(mux, n.metrics.publish)
	control.Settle.Handle(mux, n.uploads.settle)
	control.Renew.Handle(mux, n.gateway.renew)
	control.ListStages.Handle(mux, n.publishes.listStages)
	control.HandleReadStage(mux, n.publishes.readStage)
	control.HandleStagedObjects(mux, n.uploads.stages.readObjects)
	control.OpenStage.Handle(mux, n.publishes.openStage)
	control.ResumeStage.Handle(mux, n.publishes.resumeStage)
	control.SpreadStage.Handle(mux, n.publishes.spreadStage)
	control.DropStage.Handle(mux, n.publishes.dropStage)
	control.Tag.Handle(mux, n.gateway.tag)
	control.DeclareImmutable.Handle(mux, n.admin.declareImmutable)
	control.CheckIn.Handle(mux, n.registrar.checkIn)
	control.CheckInCache.Handle(mux, n.registrar.checkInCache)
	control.Pledge.Handle(mux, n.gateway.pledge)
	control.WantsLate.Handle(mux, n.registrar.late.serveWanted)
	control.HandleLate(mux, n.registrar.late.receive)

	control.AddGrant.Handle(mux, func(ctx context.Context, from control.Caller, g control.Grant) (control.None, error) {
		return n.admin.addGrant(ctx, from, control.NewGrant{Grant: g})
	})
	control.AddGrant2.Handle(mux, n.admin.addGrant)
	control.ReadExpired.Handle(mux, n.admin.readExpired)
	handleCommand(n.admin, mux, control.Revoke, func(name string) state.Command { return state.Command{Revoke: name} })
	control.RevokeKey.Handle(mux, n.admin.revokeKey)
	control.Countersign.Handle(mux, n.admin.countersign)
	handleCommand(n.admin, mux, control.Rotate, func(r control.Rotation) state.Command { return state.Command{Rotate: &r} })
	control.TakeDown.Handle(mux, n.admin.takeDown)
	handleCommand(n.admin, mux, control.LiftTakedown, func(id uint64) state.Command { return state.Command{Lift: id} })
	control.ReadTakedowns.Handle(mux, n.admin.readTakedowns)
	control.SearchRecord.Handle(mux, n.admin.searchRecord)
	control.ReadGrants.Handle(mux, n.admin.readGrants)
	control.ReadRecords.Handle(mux, n.admin.readRecords)
	control.SetListing.Handle(mux, n.admin.setListing)
	control.ReadSuspended.Handle(mux, n.admin.readSuspended)
	control.ReadKeys.Handle(mux, n.admin.readKeys)
	control.ReadCluster.Handle(mux, n.admin.readCluster)
	control.AddMember.Handle(mux, n.admin.addMember)
	control.RemoveMember.Handle(mux, n.admin.removeMember)
	control.Found.Handle(mux, n.admin.found)
	control.Vouch.Handle(mux, n.admin.vouch)

	control.Fence.Handle(mux, n.fence.Serve)
	leftBehindCall.Handle(mux, n.serveLeftBehind)
	leftStagesCall.Handle(mux, n.serveLeftStages)
	leftTailCall.Handle(mux, n.serveLeftTail)

	port := http.NewServeMux()
	callers := control.Doubting(mux, n.fence.Doubt)
	port.Handle("/", n.orProxy(callers))
	n.peerRoutes(port, callers)
	n.backupRoutes(port, mux)
	port.Handle("POST "+consensus.Path, fence.GuardMessages(n.gate(standing.Vote), n.raft.Handler(peerID)))
	return port
}

// peerRoutes serves the other origin nodes, who may also pass on the callers' calls.
func (n *node) peerRoutes(mux *http.ServeMux, callers http.Handler) {
	calls := http.NewServeMux()
	calls.Handle(control.ProxiedPrefix+"/", control.HandleProxied(callers))
	calls.HandleFunc("GET "+logPath, n.serveLog)
	StoredRootCall.Handle(calls, n.serveStoredRoot)
	LossProofsCall.Handle(calls, n.serveLossProofs)
	replication.PrefetchCall.Handle(calls, n.prefetch)
	replication.CatchUpCall.Handle(calls, n.publishes.replicator.PushForCatchUp)
	replication.ResendCall.Handle(calls, n.publishes.replicator.Resend)
	replication.NewNodesCall.Handle(calls, n.publishes.replicator.NewNodes)
	replication.PushCall.Handle(calls, n.replica.inbox.Receive)
	replication.BulkCall.Handle(calls, func(context.Context, control.Caller) error { return nil }, n.replica.inbox.ReceiveBulk)
	checkStageCall.Handle(calls, n.publishes.stageChecker.serve)
	readBackCall.Handle(calls, n.publishes.serveReadBack)
	syncCall.Handle(calls, n.leadership.serveSync)
	reportedTable.call.Handle(calls, reportedTable.server(n.registrar))
	relayTable.call.Handle(calls, relayTable.server(n.registrar))
	carriedCall.Handle(calls, n.carried.serve)
	leadersRecordsCall.Handle(calls, n.registrar.records().serveLeaders)
	savedRecordsCall.Handle(calls, n.registrar.records().serveSaved)
	n.succession.Handle(calls)
	progressCall.Handle(calls, n.admin.probe.serveProgress)
	fence.ContactCall.Handle(calls, n.fence.ServeContact)
	clockCall.Handle(calls, n.gateway.clock.serve)
	settleCall.Handle(calls, n.gateway.serveSettle)
	fleetCall.Handle(calls, n.registrar.serveView)
	mux.HandleFunc("/v1/peer/", func(w http.ResponseWriter, r *http.Request) {
		id, isNode := peerID(r)
		_, isMember := n.members.Lookup(id)
		reads := isNode && strings.HasPrefix(r.URL.Path, peer.ReadPrefix+"/")
		switch {
		case reads && slices.Contains(n.members.Status().Former, id): // peers may read stages under embargo
			http.StripPrefix(peer.ReadPrefix, n.public).ServeHTTP(w, r)
		case reads && !n.mayReadPrivate(r, isMember): // this node's idea of the members may be old
			http.StripPrefix(peer.ReadPrefix, n.toUnconfirmed).ServeHTTP(w, r)
		case reads:
			defer n.activity.peerReads.Add(1)
			http.StripPrefix(peer.ReadPrefix, n.toPeers).ServeHTTP(w, r)
		case isNode && isMember:
			calls.ServeHTTP(w, r)
		default:
			http.Error(w, "for members of the origin only", http.StatusForbidden)
		}
	})
}

// mayReadPrivate believes a membership only while this node has a leader, from whom it would have heard of a removal.
func (n *node) mayReadPrivate(r *http.Request, isMember bool) bool {
	if isMember && n.members.Status().Leader.ID != 0 {
		return true
	}
	permit, _ := base64.StdEncoding.DecodeString(r.Header.Get(peer.HeaderPermit)) // a malformed one permits nothing
	caller := credential.Peer(*r.TLS).Key
	return n.replica.keys().Permits(permit, caller) || n.fence.Permits(permit, caller)
}

// prefetch answers a [replication.PrefetchCall].
func (n *node) prefetch(ctx context.Context, from control.Caller, request replication.Request) (control.None, error) {
	defer n.activity.begin()()
	defer n.activity.reportTo(from)()
	if request.Tree.IsZero() {
		n.uploads.possession.NoteForwarded(view(n.replica, (*state.State).GrantsInForce), request.Upload, request.Objects)
	}
	return control.None{}, n.follower.Prefetch(ctx, request)
}

// peerID returns the ID of the origin node that made a request, if one did.
func peerID(r *http.Request) (uint64, bool) { return nodeID(*r.TLS) }

func nodeID(connection tls.ConnectionState) (uint64, bool) {
	caller := credential.Peer(connection)
	id, err := strconv.ParseUint(caller.Name, 10, 64)
	return id, err == nil && caller.Role == credential.Origin
}
