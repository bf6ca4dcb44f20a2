package fairqueue

import (
	"math"
	"math/rand/v2"
	"testing"
)

// play balances a book for four horizons, in each step of which the accounts are served these amounts.
func play(book *Book, accounts []*Account, served ...float64) {
	for range 4 * steps {
		for i, a := range accounts {
			a.Serve(served[i])
		}
		book.Balance(accounts)
	}
}

func TestLagIsThePartOfAMaxMinShareThatIsLacking(t *testing.T) {
	short, modest, flood := &Account{Weight: 3, Waiting: 1e6}, &Account{Weight: 4}, &Account{Weight: 1, Waiting: 1e6}
	play(&Book{}, []*Account{short, modest, flood}, 45, 20, 35) // the modest tenant leaves 80, of which 60 and 20 are due
	for a, want := range map[*Account]float64{short: 0.25, modest: 0, flood: -15.0 / 35} {
		if got := a.Lag(); math.Abs(got-want) > 0.01 {
			t.Errorf("the tenant of weight %v lags by %.3f, want %.3f", a.Weight, got, want)
		}
	}
}

func TestNeitherIdlingNorAStallMakesLag(t *testing.T) {
	book, idle, flood := &Book{}, &Account{Weight: 1}, &Account{Weight: 1, Waiting: 1e6}
	play(book, []*Account{idle, flood}, 0, 100)
	idle.Waiting = 1e6
	play(book, []*Account{idle, flood}, 0, 0)
	if idle.Lag() != 0 || flood.Lag() != 0 {
		t.Errorf("the lags are %v and %v", idle.Lag(), flood.Lag())
	}
}

func TestATenantIsOwedNoMoreThanItHasWaiting(t *testing.T) {
	parked, flood := &Account{Weight: 1, Waiting: 3}, &Account{Weight: 1, Waiting: 1e6}
	play(&Book{}, []*Account{parked, flood}, 0, 100)
	if parked.Owed() != 3 || parked.Lag() != 1 {
		t.Errorf("with three waiting it is owed %v, and lags by %v", parked.Owed(), parked.Lag())
	}
}

func TestAModestClaimLeavesTheRestToTheOthers(t *testing.T) {
	modest, flood := Claim{Want: 10, Weight: 1}, Claim{Want: 1000, Weight: 3}
	d := Divide(100, []Claim{flood, modest})
	got := [...]float64{d.Gives(modest), d.Gives(flood)}
	if want := [...]float64{10, 90}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestClaimsThatAddUpToTheTotalAreAllMet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		claims, total := make([]Claim, 1+random.IntN(4)), 0.0
		for i := range claims {
			claims[i] = Claim{Want: 100 * random.Float64(), Weight: float64(1 + random.IntN(16))}
			total += claims[i].Want
		}
		d := Divide(total, claims)
		for _, c := range claims {
			if got := d.Gives(c); !(math.Abs(got-c.Want) < 1e-9) {
				t.Fatalf("of %v, %v gets %v", claims, c, got)
			}
		}
	}
}
