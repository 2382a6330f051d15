package admin

import (
	"reflect"
	"testing"

	"github.com/harborline/slipway/internal/trust"
)

func TestALostOrderIsKeptOnlyIfItIsTheLastWordOnItsFile(t *testing.T) {
	type orders = []trust.Order
	inForce := func(stamp int64) trust.Order { return trust.Order{Stamp: stamp} }
	lifted := func(stamp int64) trust.Order { return trust.Order{Stamp: stamp, Lifted: true} }
	for name, c := range map[string]struct{ held, noted, want orders }{
		"all lost":              {nil, orders{lifted(1), inForce(2)}, orders{lifted(1), inForce(2)}},
		"second lost":           {orders{lifted(1)}, orders{lifted(1), inForce(2)}, orders{inForce(2)}},
		"lost under one stamp":  {orders{lifted(1)}, orders{lifted(1), inForce(1)}, orders{inForce(1)}},
		"lifted":                {orders{lifted(1)}, orders{inForce(1)}, nil},
		"replaced":              {orders{lifted(1), inForce(2)}, orders{inForce(1)}, nil},
		"given again":           {orders{inForce(3)}, orders{lifted(1), lifted(2)}, nil},
		"given again, lifted":   {orders{lifted(3)}, orders{lifted(1), inForce(2)}, nil},
		"refused by the origin": {orders{inForce(1)}, orders{lifted(1), lifted(2)}, nil},
	} {
		if got := lostOrders(c.held, c.noted); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
