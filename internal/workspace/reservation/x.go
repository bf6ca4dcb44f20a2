package reservation

import (
	"os"
	"strconv"
)

var Stats = map[string]int{}
func Stat(s string) { if XDebug != 0 { Stats[s]++ } }
func X(name string, def float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return def
}

var (
	XAge, XShare, XMiss, XStrict, XSenior, XRise = X("AGE", 1.25), X("SHARE", 0.009), X("MISS", 1), X("STRICT", 0), X("SENIOR", 1), X("RISE", 0)
	XUrg, XSpent, XNew = X("URG", 1), X("SPENT", 0), X("NEW", 1)
	XGap = X("GAP", 0.5)
	XTrial, XLapse, XInsist, XWide, XFirm, XDebug = X("TRIAL", 4), X("LAPSE", 3), X("INSIST", 3), X("WIDE", 1), X("FIRM", 1), X("DEBUG", 0)
)
