package pb

import "testing"

func TestEveryStoredFormOfKeptChangesIsRead(t *testing.T) {
	for stored, format := range map[string]uint32{
		"\x08\x01":     1,
		"\x00\x08\x03": 3,
		"\xfa\xff\xff\xff\x0f\x02\x08\x03\x08\x01": 3, // with its translation into format 1
	} {
		kept := &Kept{}
		if err := kept.UnmarshalVT(KeptMessage([]byte(stored))); err != nil || kept.Format != format {
			t.Errorf("%q is read as format %d: %v", stored, kept.Format, err)
		}
	}
}
