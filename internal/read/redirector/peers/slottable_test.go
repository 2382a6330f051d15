package peers

import (
	"reflect"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestATableGivesBackEverySlotAsItWasPut(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		table, now := newSlotTable(), time.Now()
		s := slot{promised: ballot{1, 2}, accepted: ballot{3, 4}}
		for i := range 20 {
			table.put(7, s)
			if got, _ := table.get(7); !reflect.DeepEqual(got, s) {
				t.Fatalf("got %+v; want %+v", got, s)
			}
			s.writers = []ballot{{5, 6}, {7, 8}, {9, 10}, {11, 12}}[:1+i%4]
			s.visit = visit.Visit{
				Version: 9, Last: now.Add(-time.Second), StaleSince: now.Add(-time.Minute), Gap: time.Second,
				Round: append(s.visit.Round, uint32(i)), Earlier: []uint32{100}, Repeated: i&1 == 0, Doubled: i&2 == 0, Crowded: i&4 == 0,
			}
		}
		if fields := reflect.TypeFor[slot]().NumField() + reflect.TypeFor[visit.Visit]().NumField(); fields != 13 {
			t.Errorf("a slot has %d fields: a new one needs a place in flatSlot, and in this test", fields)
		}
	})
}

func TestATableReusesOnlyThePlacesOfSlotsThatAreOver(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		const lasting = 1000
		table := newSlotTable()
		for key := range Key(20 * lasting) {
			table.put(key, slot{promised: ballot{Count: uint64(key)}})
			time.Sleep(keepFor / lasting)
			if oldest := max(key, lasting-1) - (lasting - 1); table.flat[table.places[oldest]].promised.Count != uint64(oldest) {
				t.Fatalf("key %d has gone by the time of key %d", oldest, key)
			}
		}
		if len(table.flat) > 2*lasting || len(table.places) != len(table.flat) || len(table.keys()) != lasting {
			t.Errorf("%d slots last, in %d places, with %d keys", len(table.keys()), len(table.flat), len(table.places))
		}
	})
}
