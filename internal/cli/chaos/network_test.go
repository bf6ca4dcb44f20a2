package chaos

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/branchyard/branchyard/internal/cluster/identity"
)

func TestCutHoldsOneDirectionUntilItHeals(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	address := listener.Addr().String()
	n, routes, err := newNetwork([]identity.Member{{Name: "a", Address: "unused"}, {Name: "b", Address: address}})
	if err != nil {
		t.Fatal(err)
	}
	defer n.close()
	a, err := net.Dial("tcp", routes["a"][address])
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	b, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}

	n.cut([]string{"b"}, []string{"a"})
	if _, err := b.Write([]byte("held")); err != nil {
		t.Fatal(err)
	}
	passed := []byte("passes")
	if _, err := a.Write(passed); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadFull(b, passed); err != nil {
		t.Fatal(err)
	}
	b.Close()
	_ = a.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if size, err := a.Read(passed); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("%d bytes crossed the cut, with %v", size, err)
	}
	n.heal()
	_ = a.SetReadDeadline(time.Time{})
	if got, err := io.ReadAll(a); string(got) != "held" || err != nil {
		t.Errorf("after healing: %q, %v", got, err)
	}
}

func TestPlanIsSeededAndUsesEveryKind(t *testing.T) {
	kinds := func(seed int64, only ...string) (kinds []string) {
		faults, err := plan(seed, only, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, f := range faults {
			kinds = append(kinds, f.Kind)
		}
		return kinds
	}
	sorted := func(list []string) []string { return slices.Sorted(slices.Values(list)) }
	if !slices.Equal(kinds(1), kinds(1)) || slices.Equal(kinds(1), kinds(2)) || !slices.Equal(sorted(kinds(1)), sorted(Kinds())) {
		t.Errorf("seed 1 gives %v, and seed 2 %v", kinds(1), kinds(2))
	}
	if got := sorted(kinds(1, "all", "damage:store")); !slices.Equal(got, []string{"damage:store", "kill:all"}) {
		t.Errorf("selected %v", got)
	}
	if _, err := plan(1, []string{"melt"}, 0); !errors.Is(err, ErrNoSuchFault) {
		t.Errorf("got %v", err)
	}
}
