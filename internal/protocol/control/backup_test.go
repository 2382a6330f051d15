package control

import (
	"context"
	"net/http"
	"testing"
	"time"
)

func TestAnInventoryMayBeLargerThanOtherReplies(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		mux := http.NewServeMux()
		Leads.Handle(mux, func(context.Context, Caller, None) (Leadership, error) { return Leadership{}, nil })
		ReadInventory.Handle(mux, func(context.Context, Caller, None) (Inventory, error) {
			return Inventory{KeyLists: [][]byte{make([]byte, maxReply)}}, nil
		})
		got, err := f.client(time.Minute, f.serve(mux)).Inventory(t.Context())
		if err != nil || len(got.KeyLists[0]) != maxReply {
			t.Errorf("got %d lists, %v", len(got.KeyLists), err)
		}
	})
}
