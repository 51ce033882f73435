/** Runs in each page: counts its open RTCPeerConnections, and removes remote candidates other than loopback. */
export function instrumentWebRtc() {
  if (!window.RTCPeerConnection) return;
  const isAllowed = (line) => !line.includes("candidate:") || line.includes(" 127.0.0.1 ");
  window.connectionCounts = { created: 0, open: 0 };
  window.RTCPeerConnection = class extends RTCPeerConnection {
    constructor(configuration) {
      super(configuration);
      window.connectionCounts.created++;
      window.connectionCounts.open++;
    }
    close() {
      if (this.signalingState !== "closed") window.connectionCounts.open--;
      super.close();
    }
    setRemoteDescription({ type, sdp }) {
      // Qt WebEngine never offers loopback, but its socket is bound to every address.
      if (!sdp.includes(" 127.0.0.1 ")) sdp = sdp.replace(/ [\d.]+(?= \d+ typ host)/g, " 127.0.0.1");
      return super.setRemoteDescription({ type, sdp: sdp.split("\r\n").filter(isAllowed).join("\r\n") });
    }
    async addIceCandidate(candidate) {
      if (isAllowed(candidate?.candidate ?? "")) await super.addIceCandidate(candidate);
    }
  };
}
