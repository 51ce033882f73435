package savings

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"time"

	"github.com/novellastream/chunkpay/internal/storage/history"
)

// Defaults of a Query.
const (
	DefaultDayCount = 30
	DefaultCDNPrice = "0.01"
)

// Grouping selects the rows of a report.
type Grouping string

// The groupings.
const (
	ByDay         Grouping = "day"
	ByTitle       Grouping = "title"
	ByDayAndTitle Grouping = "day,title"
)

func (g Grouping) selectKey(date, title string) (key [2]string) {
	if g != ByTitle {
		key[0] = date
	}
	if g != ByDay {
		key[1] = title
	}
	return key
}

// Query selects a report.
type Query struct {
	// From and To are UTC dates, and both are included.
	From    string     `json:"from"`
	To      string     `json:"to"`
	By      Grouping   `json:"by"`
	Compare Comparison `json:"compare"`
	// CDNPrice is for 10^9 bytes, and CreditValue for one credit, in any one currency.
	CDNPrice    float64 `json:"cdn_price"`
	CreditValue float64 `json:"credit_value"`
	// FirstDay and LastDay are From and To, counted from the Unix epoch.
	FirstDay int64 `json:"-"`
	LastDay  int64 `json:"-"`
}

// ParseQuery reads the parameters that have the JSON names of Query. Each may be empty.
func ParseQuery(parameters url.Values, now time.Time) (query Query, err error) {
	parseDay := func(name string, defaultDay int64) int64 {
		date, dateErr := time.Parse(time.DateOnly, cmp.Or(parameters.Get(name), formatDay(defaultDay)))
		if dateErr != nil {
			err = errors.Join(err, fmt.Errorf("%s %q is not a date such as 2027-03-31", name, parameters.Get(name)))
		}
		return date.UnixMilli() / history.MillisPerDay
	}
	parsePrice := func(name, defaultText string) float64 {
		price, priceErr := strconv.ParseFloat(cmp.Or(parameters.Get(name), defaultText), 64)
		if priceErr != nil || math.IsNaN(price) || price < 0 || price > 1e9 {
			err = errors.Join(err, fmt.Errorf("%s %q is not a number from 0 to 1e9, such as 0.02", name, parameters.Get(name)))
		}
		return price
	}
	query.LastDay = parseDay("to", now.UnixMilli()/history.MillisPerDay)
	query.FirstDay = parseDay("from", query.LastDay+1-DefaultDayCount)
	query.From, query.To = formatDay(query.FirstDay), formatDay(query.LastDay)
	if err == nil && query.FirstDay > query.LastDay {
		err = fmt.Errorf("from %s is after to %s", query.From, query.To)
	}
	query.CDNPrice, query.CreditValue = parsePrice("cdn_price", DefaultCDNPrice), parsePrice("credit_value", "0")
	if query.By = cmp.Or(Grouping(parameters.Get("by")), ByDay); query.By != ByDay && query.By != ByTitle && query.By != ByDayAndTitle {
		err = errors.Join(err, fmt.Errorf("by is %q, expected %q, %q or %q", query.By, ByDay, ByTitle, ByDayAndTitle))
	}
	query.Compare = cmp.Or(Comparison(parameters.Get("compare")), CompareGroups)
	return query, errors.Join(err, query.Compare.validate())
}
