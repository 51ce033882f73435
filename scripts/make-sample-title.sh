#!/bin/sh
# Makes an HLS title with ffmpeg: three fMP4 renditions and alternate audio.
#
#   scripts/make-sample-title.sh OUTPUT_DIRECTORY [SECONDS]
#   chunkpay publish OUTPUT_DIRECTORY --name sample --premium 720p/index.m3u8
set -eu

output_directory=${1:?usage: make-sample-title.sh OUTPUT_DIRECTORY [SECONDS]}
duration_s=${2:-300}
mkdir -p "$output_directory"
cd "$output_directory"

# Segments can start only at keyframes, so -g forces one every 2 s. The constant
# bit rate gives the simple test pattern the size of real video.
ffmpeg -hide_banner -loglevel error -nostdin -y \
	-f lavfi -i "testsrc2=size=1280x720:rate=24:duration=$duration_s" \
	-f lavfi -i "sine=frequency=220:beep_factor=3:duration=$duration_s" \
	-map 0:v -s:v:0 426x240 -b:v:0 600k -maxrate:v:0 600k -bufsize:v:0 600k \
	-map 0:v -s:v:1 854x480 -b:v:1 2000k -maxrate:v:1 2000k -bufsize:v:1 2000k \
	-map 0:v -s:v:2 1280x720 -b:v:2 4000k -maxrate:v:2 4000k -bufsize:v:2 4000k \
	-c:v libx264 -preset ultrafast -x264-params nal-hrd=cbr -pix_fmt yuv420p -g 48 -sc_threshold 0 \
	-map 1:a -c:a aac -b:a 64k \
	-f hls -hls_time 2 -hls_playlist_type vod -hls_segment_type fmp4 -master_pl_name master.m3u8 \
	-var_stream_map "v:0,agroup:audio,name:240p v:1,agroup:audio,name:480p v:2,agroup:audio,name:720p a:0,agroup:audio,name:audio,default:yes" \
	-hls_segment_filename "%v/segment%d.m4s" "%v/index.m3u8"
