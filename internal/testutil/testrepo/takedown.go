package testrepo

import (
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// TakeDown posts one order, against a file's content, on the origin and these mirrors.
// They erase nothing, like servers that have yet to comply.
func (r *Repo) TakeDown(content string, lifted bool, mirrors ...*Server) {
	order := trust.Order{ID: 1, File: object.Sum([]byte(content)), Reason: "bad", Stamp: r.Head.Stamp, Lifted: lifted}
	if lifted {
		order.Objects = []object.ID{order.File} // or it would count as restored
	}
	r.postOrders([]trust.Order{order}, mirrors)
}

// DropTakedowns posts a note with no orders on the origin, as a rotation does after false ones.
func (r *Repo) DropTakedowns() { r.postOrders(nil, nil) }

func (r *Repo) postOrders(orders []trust.Order, mirrors []*Server) {
	r.takedowns++
	signed := Must(r.Signer.SignTakedowns(trust.Takedowns{Repository: name, Serial: trust.TakedownSerial(r.keys.Seq, r.takedowns), Orders: orders}))
	for _, s := range append(mirrors, r.Origin) {
		check(s.board.AdoptTakedowns(signed))
	}
}
