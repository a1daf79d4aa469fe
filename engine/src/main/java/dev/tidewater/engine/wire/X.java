package dev.tidewater.engine.wire;
public final class X { static final String S=System.getProperty("x",""); public static final boolean A=S.contains("A"),B=S.contains("B"),C=S.contains("C"),D=S.contains("D"),E=S.contains("E"),F=S.contains("F"),G=S.contains("G"),H=S.contains("H");
public static final long[] n=new long[16]; static { Thread t=new Thread(()->{ try{ while(true){Thread.sleep(2000); System.err.println("STAT "+java.util.Arrays.toString(n)); java.util.Arrays.fill(n,0);} }catch(Exception e){} }); t.setDaemon(true); if(S.contains("s")) t.start(); } }
