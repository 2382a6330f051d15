package checkpoint

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// A Warrant is the signature of whoever gave a takedown order, revoked a key or declared an immutable pattern.
// No thief of the online key can make one, so it counts in a checkpoint of any key, however long ago that was retired.
type Warrant struct {
	Subject   object.ID         `json:"subject"` // from [OrderSubject], [RevocationSubject] or [PatternSubject]
	Signer    ed25519.PublicKey `json:"signer"`
	Signature []byte            `json:"signature"`
	// Order is the one that was signed, if that now stands under another number or stamp.
	Order *trust.Order `json:"order,omitempty"`
}

// OrderSubject stands for an order as it was given.
func OrderSubject(o trust.Order) object.ID {
	return sha256.Sum256(fmt.Appendf(nil, "order %d %s %d %x %s", o.ID, o.File, o.Stamp, o.Reason, o.Objects))
}

// RevocationSubject stands for the revocation of a key.
func RevocationSubject(key KeyHash) object.ID {
	return sha256.Sum256(fmt.Appendf(nil, "revocation %x", key[:]))
}

// PatternSubject stands for the declaration of an immutable pattern.
func PatternSubject(pattern string) object.ID { return sha256.Sum256([]byte("immutable " + pattern)) }

func (w Warrant) message() []byte { return append([]byte("slipway warrant v1\n"), w.Subject[:]...) }

// NewWarrant signs a subject.
func NewWarrant(subject object.ID, sign func(message []byte) (ed25519.PublicKey, []byte)) Warrant {
	w := Warrant{Subject: subject}
	w.Signer, w.Signature = sign(w.message())
	return w
}

// IsBy reports whether a key has signed the warrant.
func (w Warrant) IsBy(key ed25519.PublicKey) bool {
	return len(key) == ed25519.PublicKeySize && key.Equal(w.Signer) && ed25519.Verify(key, w.message(), w.Signature)
}

func (w Warrant) key() string { return warrants.key() + string(w.Subject[:]) }

func (w Warrant) value() []byte { return slices.Concat([]byte(w.Signer), w.Signature) }

func readWarrant(subject string, value []byte) Warrant {
	at := min(len(value), ed25519.PublicKeySize)
	w := Warrant{Signer: value[:at], Signature: value[at:]}
	copy(w.Subject[:], subject)
	return w
}

func (w Warrant) orderKey() string { return signedOrders.key() + string(w.Subject[:]) }

// encodeSigned has the fields of an order that [OrderSubject] covers.
func encodeSigned(o trust.Order) []byte {
	data := append(binary.AppendUvarint(nil, o.ID), o.File[:]...)
	data = appendBytes(binary.AppendUvarint(data, uint64(o.Stamp)), o.Reason)
	data = binary.AppendUvarint(data, uint64(len(o.Objects)))
	for _, id := range o.Objects {
		data = append(data, id[:]...)
	}
	return data
}

func readSigned(in *reader) trust.Order {
	o := trust.Order{ID: in.number()}
	in.fill(o.File[:])
	o.Stamp, o.Reason = int64(in.number()), string(in.bytes())
	in.list(func() {
		var id object.ID
		in.fill(id[:])
		o.Objects = append(o.Objects, id)
	})
	return o
}

// AddWarrant adds one, in place of any with its subject.
func (d *Draft) AddWarrant(w Warrant) {
	d.set(w.key(), w.value())
	if w.Order != nil {
		d.set(w.orderKey(), encodeSigned(*w.Order))
	}
}

// Warrant returns the one with a subject, unverified. Any order that it has is the subject's.
func (c *Checkpoint) Warrant(subject object.ID) (_ Warrant, found bool) {
	value := c.table().get(Warrant{Subject: subject}.key())
	w := readWarrant(string(subject[:]), []byte(value))
	if signed := c.table().get(w.orderKey()); signed != "" {
		if order := readSigned(&reader{data: []byte(signed)}); OrderSubject(order) == subject {
			w.Order = &order
		}
	}
	return w, value != ""
}

// OrdersUnknownTo yields, as they were signed, the orders in force in c that have a warrant which a later checkpoint lacks. Neither is verified.
func (c *Checkpoint) OrdersUnknownTo(later *Checkpoint) iter.Seq2[trust.Order, Warrant] {
	return func(yield func(trust.Order, Warrant) bool) {
		if c == nil {
			return
		}
		note, _ := trust.ParseTakedowns([]byte(c.table().get(takedowns.key()))) // or it has none
		inForce := map[object.ID]trust.Order{}
		for _, order := range note.Orders {
			if order.Lifted {
				continue
			}
			inForce[order.File] = order
			w, found := c.Warrant(OrderSubject(order))
			if found && later.table().get(w.key()) != string(w.value()) && !yield(order, w) {
				return
			}
		}
		for _, subject := range c.moved {
			w, found := c.Warrant(subject)
			if !found || w.Order == nil || later.table().get(w.key()) == string(w.value()) {
				continue
			}
			now, stands := inForce[w.Order.File]
			signed := *w.Order
			signed.Versions = now.Versions
			if stands && OrderSubject(now) != subject && !yield(signed, w) {
				return
			}
		}
	}
}

// movedAfter returns [Checkpoint.moved] once some records have changed.
func (c *Checkpoint) movedAfter(changes []record) (subjects []object.ID) {
	if c != nil {
		subjects = slices.Clip(c.moved)
	}
	for _, r := range changes {
		if section(r.key[0]) == signedOrders && c.table().get(r.key) == "" {
			subjects = append(subjects, readWarrant(r.key[1:], nil).Subject)
		}
	}
	return subjects
}

// WarrantsUnknownTo returns those for c's orders in force, revocations and patterns that a later checkpoint lacks. They are unverified.
func (c *Checkpoint) WarrantsUnknownTo(later *Checkpoint) (unknown []Warrant) {
	for _, w := range c.OrdersUnknownTo(later) {
		unknown = append(unknown, w)
	}
	add := func(subject object.ID) {
		if w, found := c.Warrant(subject); found && later.table().get(w.key()) != string(w.value()) {
			unknown = append(unknown, w)
		}
	}
	contents, _ := c.Contents() // or the origin couldn't read them either
	for _, g := range contents.Grants {
		add(RevocationSubject(g.Key))
	}
	for _, i := range contents.Paths.Immutable {
		add(PatternSubject(i.Pattern))
	}
	return unknown
}

// Settles reports whether some orders leave nothing to do about one of another history: the file
// is taken down, or that very order or a later one has been lifted.
func Settles(orders trust.Takedowns, other trust.Order) bool {
	own, found := orders.Latest(other.File)
	if !found || !own.Lifted {
		return found && !own.Unconfirmed()
	}
	return own.Stamp > other.Stamp || (own.Stamp == other.Stamp && own.ID >= other.ID)
}
