# For 'tiercast synthetic': two million viewers at very uneven sites, calm but for a burst of 84,000 channel changes a second.
name: uneven-controller-load
duration_s: 40
sites: {count: 3000, viewers: 667, spread: 1.2}
events:
  - {at_s: 20, do: tune, share: 0.364, over_s: 10, channel: any}
