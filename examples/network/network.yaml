# A small network of its own: `tiercast config validate examples/network/network.yaml`.
sites: sites.csv

min_score: {critical: 4.2, basic: 3.6}

devices:
  - {name: phone, distance_heights: 5, screen_lines: 1080}
  - {name: tablet, distance_heights: 3, screen_lines: 1600, switches_codec: true}
  - {name: tv, distance_heights: 1.5, screen_lines: 2160}
  - {name: old-box, distance_heights: 3, screen_lines: 1080, codecs: [h264], max_height: 720}

channels:
  - number: 1
    name: news
    complexity: 0.6
    hls: news.m3u8
    addresses: {566: "239.20.1.1:5004", 1698: "239.20.1.2:5004", 3018: "239.20.1.3:5004"}
  - number: 2
    name: sport
    complexity: 2
    dash: sport.mpd
    addresses: {540: "239.20.2.1:5004", 720: "239.20.2.2:5004", 1080: "239.20.2.3:5004"}
  - number: 3
    name: films
    fps: 25
    tiers:
      - {kbps: 900, height: 540, codec: h264, address: "239.20.3.1:5004"}
      - {kbps: 2400, height: 720, codec: h264, address: "239.20.3.2:5004"}
      - {kbps: 4000, height: 1080, codec: h264, address: "239.20.3.3:5004", scores: {tv: 4.3}}
