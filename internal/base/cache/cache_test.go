package cache

import "testing"

func TestKeepsWhatIsUsedWithinItsCapacity(t *testing.T) {
	c := New[int, int](100)
	c.Put(-1, 7, 10)
	for i := range 1000 {
		c.Put(i, i, 10)
		if value, ok := c.Get(-1); !ok || value != 7 {
			t.Fatalf("after %d puts the key in use is gone", i)
		}
		if held := len(c.young) + len(c.old); held > 10 {
			t.Fatalf("it holds %d items", held)
		}
	}
}

func TestOldValuesNeverComeBack(t *testing.T) {
	c := New[int, int](4)
	for key := range 3 {
		c.Put(key, 0, 1)
	}
	c.Put(0, 1, 1)
	if value, _ := c.Get(0); value != 1 {
		t.Errorf("a replaced key has the value %d", value)
	}
}

func TestShrinkingTakesEffectAtOnce(t *testing.T) {
	c, table := New[int, int](100), NewTable[int](100, 1, nil)
	for i := range 10 {
		c.Put(i, i, 10)
		table.Put(uint64(i), i, 10)
	}
	c.Resize(30)
	if table.Resize(30); len(c.young)+len(c.old) > 3 || table.count != 3 {
		t.Errorf("they keep %d and %d items", len(c.young)+len(c.old), table.count)
	}
}
